#include "config/config_file.h"

#include <gmock/gmock.h>

#include <regex>

#include <boost/algorithm/string/replace.hpp>

#include "base/errors.h"
#include "base/hex.h"

namespace slotlog::config {
namespace {

using boost::algorithm::replace_all_copy;
using boost::algorithm::replace_first_copy;
using testing::AllOf;
using testing::HasSubstr;

ClusterConfig make_config() {
  ClusterConfig config;
  config.cluster_id.fill(std::byte{0xAB});
  std::uint8_t key_count = 0;
  for (auto& keys : config.public_keys) {
    for (std::uint32_t id = 0; id < kNodeCount; ++id) keys.push_back({std::byte{++key_count}});
  }
  config.public_keys[static_cast<std::size_t>(link::Role::kGateway)].resize(1);
  return config;
}

std::string make_text() { return format_cluster_config(make_config()); }

std::string get_parse_error(const std::string& text) {
  try {
    static_cast<void>(parse_cluster_config(text));
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

std::string get_replacement_error(const std::string& original, const std::string& replacement) {
  EXPECT_THAT(make_text(), HasSubstr(original));
  return get_parse_error(replace_first_copy(make_text(), original, replacement));
}

TEST(ConfigFile, RoundTripsChangedSettingsAndAddresses) {
  ClusterConfig config = make_config();
  config.generation = 7;
  for (const char* assignment :
       {"firm_transport=network", "durability=disk", "pair_path=\"signed\"", "idle_mode=sleep",
        "minimum_failure_timeout_us=2_500", "socket_directory=/run/a \"b\"\\c"}) {
    apply_setting(config.settings, assignment);
  }
  config.replica_addresses = {{{{"a.example", 1}}, {{"::1", 2}}, {{"10.0.0.1", 65535}}}};
  config.memnode_addresses = {{{{"a.example", 4}}, {{"::1", 5}}, {{"10.0.0.1", 6}}}};

  EXPECT_EQ(config.settings.durability, Durability::kDisk);
  EXPECT_EQ(config.settings.minimum_failure_timeout, std::chrono::microseconds(2500));
  EXPECT_EQ(config.settings.socket_directory, "/run/a \"b\"\\c");
  EXPECT_EQ(parse_cluster_config(format_cluster_config(config)), config);
}

TEST(ConfigFile, StoresTheTextOfASettingAsGiven) {
  for (const std::string command :
       {R"(rsync -e 'ssh -p 22' "$1" backup:)", R"(cp "$1" archive/'#'1/)", R"("/a b/c" "$1")",
        R"("/a b/c" # "$1")", R"(test "$2" = 1 && echo \n)", "true\nlane_count = 1", "true"}) {
    Settings settings;
    apply_setting(settings, "archive_command=" + command);
    EXPECT_EQ(settings, Settings{.archive_command = command});
  }
}

TEST(ConfigFile, RefusesASettingThatIsNotUtf8) {
  // Latin-1, a lone continuation byte, a truncated sequence, an overlong one, and a surrogate.
  for (const std::string bytes : {"\xE9x", "\x80", "\xE2\x82", "\xC0\xAF", "\xED\xA0\x80"}) {
    for (const std::string& value : {"cp /" + bytes, "'ab/" + bytes + "'"}) {
      Settings settings;
      EXPECT_THAT([&] { apply_setting(settings, "archive_command=" + value); },
                  testing::ThrowsMessage<InputError>(
                      AllOf(HasSubstr("archive_command"), HasSubstr("offset 4, expected UTF-8"))));
    }
  }
  const std::string command = "cp /\xC3\xA9\xE2\x82\xAC\xF0\x9F\x93\x81";
  Settings settings;
  apply_setting(settings, "archive_command=" + command);
  EXPECT_EQ(settings.archive_command, command);
}

TEST(ConfigFile, AcceptsASettingAsTheFileSpellsIt) {
  for (const char* assignment : {"socket_directory = /run/a", R"(socket_directory = "/run/a")",
                                 "socket_directory='/run/a'", " socket_directory= /run/a "}) {
    Settings settings;
    apply_setting(settings, assignment);
    EXPECT_EQ(settings.socket_directory, "/run/a") << assignment;
  }
  Settings settings;
  apply_setting(settings, "lane_count = 2");
  EXPECT_EQ(settings.lane_count, 2U);
  for (const char* assignment : {"lane_count=", "lane_count=2 # 3", "lane_count=-1", "=1"}) {
    EXPECT_THROW(apply_setting(settings, assignment), InputError) << assignment;
  }
}

TEST(ConfigFile, AcceptsFilesAsEditorsSaveThem) {
  const std::string text = make_text();
  for (const std::string& variant :
       {"\xEF\xBB\xBF" + text, replace_all_copy(text, "\n", "\r\n"),
        replace_all_copy(text, "\n", " \t\n\n  "), text.substr(0, text.size() - 1),
        replace_all_copy(text, "abab", "ABAB")}) {
    EXPECT_EQ(parse_cluster_config(variant), make_config());
  }
}

TEST(ConfigFile, AddedFirmsDoNotDependOnComments) {
  ClusterConfig config = make_config();
  config.added_firms = {1};
  const std::string text = format_cluster_config(config);
  EXPECT_EQ(parse_cluster_config(std::regex_replace(text, std::regex("#.*"), "")), config);
  EXPECT_THAT(get_parse_error("added_firms = [-1]\n" + make_text()), HasSubstr("added_firms"));
}

TEST(ConfigFile, CommentOfAnEarlierReleaseMarksOnlyTheFirmKeyBeforeIt) {
  ClusterConfig config = make_config();
  config.added_firms = {1};
  const std::string comment = " (valid only with its add-firm entry)";
  const std::string key = encode_hex(config.get_public_keys(link::Role::kFirm).at(1)) + "\", # 1";
  const std::string text = replace_first_copy(make_text(), key, key + comment);
  for (const std::string& variant :
       {text, replace_all_copy(text, "\n", "\r\n"), replace_all_copy(text, "\"", "'"),
        replace_all_copy(text, " # 0\n", ""),
        replace_first_copy(text, comment, " O'Neil \"#2\"" + comment),
        replace_first_copy(text, "# 1\n", "# 1\n#" + comment + "\n"),
        replace_first_copy(text, "# 0\n", "# 0" + comment + "\n")}) {
    EXPECT_EQ(parse_cluster_config(variant), config);
  }
  EXPECT_EQ(parse_cluster_config(replace_first_copy(text, comment, "")), make_config());
}

TEST(ConfigFile, UsesTheDefaultOfAnOmittedSetting) {
  EXPECT_EQ(parse_cluster_config(replace_first_copy(make_text(), "durability = \"memory\"", "")),
            make_config());
}

TEST(ConfigFile, NamesTheLineAndKeyOfAMistake) {
  EXPECT_THAT(get_parse_error("\n\ndurabilty = 1\n" + make_text()),
              AllOf(HasSubstr("line 3"), HasSubstr("unknown key 'durabilty'")));
  EXPECT_THAT(get_replacement_error("= \"memory\"", "= \"tape\""),
              AllOf(HasSubstr("durability is 'tape'"), HasSubstr(R"("memory" or "disk")")));
  EXPECT_THAT(get_replacement_error("generation = 1", "generation ="), HasSubstr("line 4, column"));
  EXPECT_THAT(get_replacement_error("generation = 1", ""), HasSubstr("generation is missing"));
  EXPECT_THAT(get_replacement_error("\"abab", "\"xbab"), HasSubstr("32 hexadecimal digits"));
  EXPECT_THAT(get_replacement_error("\"0800", "\"08"), HasSubstr("firm_keys[1]"));
  EXPECT_THAT(get_parse_error(std::string("\xFF\xFEx\0", 4)), HasSubstr("UTF-16"));
}

TEST(ConfigFile, RefusesAnIntegerOfTheWrongTypeOrRange) {
  for (const std::string value : {"-1", "65", "1.0", "true", "\"2\"", "[1]"}) {
    EXPECT_THAT(get_replacement_error("thread_count = 0", "thread_count = " + value),
                HasSubstr("expected an integer from 0 to 64"));
  }
}

TEST(ConfigFile, ReportsAnotherVersionBeforeItsUnknownKeys) {
  EXPECT_THAT(get_parse_error("new_key = 1\nformat_version = 2"), HasSubstr("format_version is 2"));
}

TEST(ConfigFile, UpgradesTheSettingsOfTheReleasedVersion) {
  const auto parse_timeout = [](const std::string& lines) {
    return parse_cluster_config(
               replace_first_copy(make_text(), "minimum_failure_timeout_us = 3000", lines))
        .settings.minimum_failure_timeout.count();
  };
  EXPECT_EQ(parse_timeout("minimum_failure_timeout_us = 1500\nmax_faulty_firms = 0"), 3'000'000);
  EXPECT_EQ(parse_timeout("minimum_failure_timeout_us = 4000\nmax_faulty_firms = 9"), 4'000'000);
  EXPECT_EQ(parse_timeout("minimum_failure_timeout_us = 1500"), 1'500'000);
}

TEST(ConfigFile, RefusesContradictoryValues) {
  EXPECT_THAT(get_replacement_error("buffer_bytes = 536870912", "buffer_bytes = 536870911"),
              HasSubstr("a quarter of write_ahead_buffer_bytes"));
  EXPECT_THAT(get_replacement_error("firm_transport = \"shm\"", "firm_transport = \"network\""),
              HasSubstr("addresses is missing"));
  EXPECT_THAT(get_parse_error(make_text() + R"(replica_addresses = ["a:1", "b:1", "a:1"])"),
              HasSubstr("replica-0 and replica-2 have the same address"));
  EXPECT_THAT(get_replacement_error("\"0200", "\"0100"),
              HasSubstr("replica-0 and replica-1 have the same public key"));
  EXPECT_THAT(get_replacement_error("  \"0200", "# \"0200"), HasSubstr("replica_keys has 2 keys"));
}

}  // namespace
}  // namespace slotlog::config

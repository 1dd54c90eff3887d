#include "client/output_source.h"

#include <fmt/format.h>

#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"

namespace slotlog::client {

using namespace protocol;

OutputSource select_output_source(const OutputStreamOptions& options) {
  OutputSource source;
  if (!options.public_stream.empty()) {
    if (options.firm != 0 || options.session_number) {
      throw InputError(
          fmt::format("public_stream is '{}', so firm and session_number must be unset",
                      options.public_stream));
    }
    source = {make_public_output_id(options.public_stream),
              {KeyRole::kSubscriber, 0},
              "stream " + options.public_stream,
              options.public_stream};
  } else {
    if (options.firm >= kMaxFirmCount) {
      throw InputError(
          fmt::format("firm is {}, expected 0 to {}", options.firm, kMaxFirmCount - 1));
    }
    if (options.session_number >= kSessionsPerFirm) {
      throw InputError(fmt::format("session_number is {}, expected 0 to {}",
                                   *options.session_number, kSessionsPerFirm - 1));
    }
    const OutputId id = options.session_number
                            ? make_session_output_id(options.firm, *options.session_number)
                            : options.firm;
    source = {id, {KeyRole::kFirm, options.firm}, describe_output(id)};
  }
  if (options.key_name.empty()) return source;
  const std::optional<KeyOwner> reader =
      config::find_key_owner(link::parse_identity(options.key_name));
  // Only the log has a reader's grants, so the engines decide.
  if (!reader ||
      (reader->role != KeyRole::kReader && !may_read_output(*reader, source.output_id, {}))) {
    throw InputError(fmt::format("the key {} may not read the output of {}", options.key_name,
                                 source.description));
  }
  source.reader = *reader;
  return source;
}

link::PeerIdentity select_public_stream_key(const config::ClusterConfig& config) {
  std::optional<link::PeerIdentity> unusable_reader;
  for (link::PeerIdentity reader{link::Role::kReader, 0};
       reader.id < config.get_public_keys(reader.role).size(); ++reader.id) {
    if (!exists(config::get_key_path(config, reader))) continue;
    try {
      static_cast<void>(config::load_secret_key(config, reader));
      return reader;
    } catch (const InputError&) {
      // `rotate-key --public-key` leaves the former file.
      unusable_reader = reader;
    }
  }
  const link::PeerIdentity subscriber{link::Role::kSubscriber, 0};
  return exists(config::get_key_path(config, subscriber)) ? subscriber
                                                          : unusable_reader.value_or(subscriber);
}

}  // namespace slotlog::client

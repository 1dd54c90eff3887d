#include "cli/operator_command.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/hex.h"
#include "cli/standard_output.h"

namespace slotlog::cli {

void OperatorCommand::add_options(OptionParser& parser) {
  add_market_directory(parser, options_.cluster_directory);
  add_own_options(parser);
  parser.add_option("--operator", options_.operator_id, "Use the key operator-N");
  parser.add_option("--timeout", options_.timeout, "Fail after this long").set_range(0.1, 1e6);
}

ExitCode OperatorCommand::run_partition() {
  admin::OperatorClient client(options_);
  try {
    const admin::Json result = run_operation(client);
    // The result may rest on a query, as when an operation finds its effect already logged.
    wait_until_saved(client);
    // After the operation, so that a halt or suspension takes effect in the known partitions.
    return finish_report(
        report_result(client.get_config(), format_result(result), client.get_partition_count()));
  } catch (const std::exception& error) {
    const auto& outcome = client.get_last_outcome();
    // A refusal, such as that of a repeated removal, also confirms the commands that it rests on.
    if (!outcome && dynamic_cast<const InputError*>(&error) != nullptr) client.wait_until_durable();
    if (!outcome) throw;
    // Never an InputError, whose exit status means that the log is unchanged.
    throw std::runtime_error(fmt::format(
        "{}. Before this error, {} committed at index {}", error.what(),
        get_action_name(outcome->last_command.command.action), get_value(outcome->last_index)));
  }
}

void OperatorCommand::wait_until_saved(admin::OperatorClient& client) const {
  client.wait_until_durable();
  if (is_restriction()) client.wait_for_standby();
}

ExitCode OperatorCommand::finish_report(ExitCode exit_code) {
  if (exit_code != ExitCode::kSuccess) return exit_code;
  flush_standard_output();
  finish_operation();
  return exit_code;
}

void OperatorCommand::check_only_partition(admin::OperatorClient& client) const {
  if (!is_only_partition(client.get_config())) return;
  client.query_registry({});
  client.check_market_directory();
}

void OperatorCommand::add_public_key_option(OptionParser& parser) {
  parser
      .add_option(
          "--public-key", public_key_,
          "The owner's key, from `slotlog generate-key`; by default one is generated in DIR/keys")
      .set_value_name("HEX");
}

std::optional<crypto::PublicKey> OperatorCommand::get_public_key() const {
  if (!public_key_) return std::nullopt;
  crypto::PublicKey key;
  if (!decode_hex(*public_key_, key) || !crypto::is_valid_public_key(key)) {
    throw InputError(
        fmt::format("--public-key is '{}', expected the {} hexadecimal digits of an Ed25519 key",
                    *public_key_, 2 * key.size()));
  }
  return key;
}

}  // namespace slotlog::cli

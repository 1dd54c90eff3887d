#include "protocol/engine_ledger.h"

#include <gtest/gtest.h>

#include "protocol/registry.h"

namespace slotlog::protocol {
namespace {

class EngineLedgerTest : public testing::Test {
 protected:
  static EngineDigest make_digest(std::uint64_t index, std::uint64_t output_size = 0) {
    return {.index = LogIndex{index}, .output = {.size = output_size}};
  }
  LogIndex log_record(std::uint8_t engine, const EngineRecord& record) {
    const ByteVector payload = encode_record_payload({ReplicaId{engine}, record});
    registry_.apply_entry({kCommandSession, 0, EntryType::kTick, payload}, LogIndex{++index_});
    return LogIndex{index_};
  }
  [[nodiscard]] const EngineCertificate& get_newest_certificate() const {
    return registry_.get_engine_ledger().certificates[0];
  }

  Registry registry_;
  std::uint64_t index_ = 100;
};

TEST_F(EngineLedgerTest, OneEngineCertifiesNothing) {
  log_record(0, make_digest(10));
  log_record(0, make_digest(10));
  log_record(1, make_digest(10, 1));
  log_record(1, make_digest(10));
  EXPECT_EQ(get_newest_certificate(), EngineCertificate{});
}

TEST_F(EngineLedgerTest, LaggingEngineCertifiesAnOlderDigest) {
  for (const std::uint64_t index : {10, 20, 30}) log_record(0, make_digest(index));
  const LogIndex log_index = log_record(1, make_digest(10));
  log_record(2, make_digest(10));
  EXPECT_EQ(get_newest_certificate(), (EngineCertificate{make_digest(10), log_index}));
}

TEST_F(EngineLedgerTest, DigestOfAFutureIndexBlocksNoLaterOne) {
  log_record(0, make_digest(1000));
  log_record(0, make_digest(10));
  log_record(1, make_digest(10));
  EXPECT_EQ(get_newest_certificate().digest, make_digest(10));
}

TEST_F(EngineLedgerTest, TwoEqualImportsCertifyTheirList) {
  const EngineLedger& ledger = registry_.get_engine_ledger();
  const ObjectDigest first{.size = 1};
  const ObjectDigest second{.size = 2};
  const LogIndex import_index = log_record(0, EngineImport{.held = first, .agreed = first});
  log_record(1, EngineImport{.held = first, .agreed = second});
  EXPECT_EQ(ledger.imported_output, ObjectDigest{});
  log_record(2, EngineImport{.held = second, .agreed = second});
  EXPECT_EQ(ledger.imported_output, second);
  // A liar cannot return to the list of an engine that has stopped.
  log_record(2, EngineImport{.held = first, .agreed = first});
  log_record(2, EngineImport{.base = second, .held = first, .agreed = first});
  EXPECT_EQ(ledger.imported_output, second);
  EXPECT_EQ(ledger.import_index, import_index);
}

TEST_F(EngineLedgerTest, NoChainOfOutputSpansTheFirstImport) {
  log_record(0, make_digest(10));
  const LogIndex import_index = log_record(2, EngineImport{.held = {.size = 1}});
  log_record(1, make_digest(10));
  EXPECT_EQ(get_newest_certificate(), EngineCertificate{});
  for (const ReplicaId engine : list_peers(ReplicaId{2}))
    log_record(get_value(engine), make_digest(get_value(import_index)));
  EXPECT_EQ(get_newest_certificate().digest.index, import_index);
}

TEST_F(EngineLedgerTest, NoImportFollowsACertificate) {
  for (const ReplicaId engine : list_peers(ReplicaId{2}))
    log_record(get_value(engine), make_digest(10));
  log_record(2, EngineImport{.held = {.size = 1}});
  EXPECT_EQ(registry_.get_engine_ledger().import_index, LogIndex{});
}

TEST_F(EngineLedgerTest, RetiredKeyVoidsDigestsButNoCertificate) {
  log_record(0, make_digest(10));
  log_record(1, make_digest(10));
  log_record(0, make_digest(20, 1));
  registry_.apply_command({.number = 1, .command = {AdminAction::kRetireReplicaKey, 0}},
                          LogIndex{++index_});
  log_record(1, make_digest(20, 1));
  EXPECT_EQ(get_newest_certificate().digest, make_digest(10));
}

TEST_F(EngineLedgerTest, HaltedOrdersNeedTwoDeclarations) {
  log_record(0, EngineDeclaration{.answers_halted_orders = true});
  EXPECT_FALSE(registry_.get_engine_ledger().answers_halted_orders());
  log_record(2, EngineDeclaration{.answers_halted_orders = true});
  EXPECT_TRUE(registry_.get_engine_ledger().answers_halted_orders());
  log_record(2, EngineDeclaration{});
  EXPECT_FALSE(registry_.get_engine_ledger().answers_halted_orders());
}

TEST_F(EngineLedgerTest, AcceptedBuildEndsTheCertificationOfVoidOutput) {
  const EngineLedger& ledger = registry_.get_engine_ledger();
  log_record(0, make_digest(10));
  const LogIndex acceptance_index{++index_};
  registry_.apply_command(
      {.number = 1, .command = {AdminAction::kAcceptBuild, kDiscardsEngineRecords}},
      acceptance_index);
  EXPECT_FALSE(ledger.is_admissible({ReplicaId{0}, make_digest(20)}));
  log_record(1, EngineDeclaration{.acceptance_index = acceptance_index});
  EXPECT_TRUE(ledger.is_admissible({ReplicaId{1}, make_digest(10)}));
  log_record(1, make_digest(10));
  EXPECT_EQ(get_newest_certificate(), EngineCertificate{});
}

TEST_F(EngineLedgerTest, AcceptanceOfAnEarlierReleaseKeepsItsEffect) {
  log_record(0, make_digest(10));
  registry_.apply_command({.number = 1, .command = {AdminAction::kAcceptBuild}},
                          LogIndex{++index_});
  log_record(1, make_digest(10));
  EXPECT_EQ(get_newest_certificate().digest, make_digest(10));
}

TEST_F(EngineLedgerTest, DeclarationOfAReplacedEngineEnablesNoHaltedOrders) {
  log_record(0, EngineDeclaration{.answers_halted_orders = true});
  registry_.apply_command(
      {.number = 1, .command = {AdminAction::kChangeMembership, kDiscardsEngineRecords}},
      LogIndex{++index_}, encode_change({.generation = 1, .number = 1}));
  ASSERT_EQ(registry_.count_changes(1), 1U);
  log_record(1, EngineDeclaration{.answers_halted_orders = true});
  EXPECT_FALSE(registry_.get_engine_ledger().answers_halted_orders());
  log_record(0, EngineDeclaration{.answers_halted_orders = true});
  EXPECT_TRUE(registry_.get_engine_ledger().answers_halted_orders());
}

TEST_F(EngineLedgerTest, EncodedRegistryCarriesTheLedgerOnlyAfterARecord) {
  registry_.apply_entry({kCommandSession, 0, EntryType::kTick}, LogIndex{++index_});
  const std::size_t size_without_ledger = registry_.encode_registry().size();
  EXPECT_LT(size_without_ledger, get_encoded_size(EngineLedger{}));
  log_record(0, make_digest(10));
  log_record(1, make_digest(10));
  EXPECT_EQ(Registry::decode_registry(registry_.encode_registry()), registry_);
}

}  // namespace
}  // namespace slotlog::protocol

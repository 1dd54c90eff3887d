#include "bench/workload.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <set>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "bench/trace.h"

namespace slotlog::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Offset in nanoseconds, firm and size.
using Row = std::tuple<std::int64_t, std::uint32_t, std::uint32_t>;

std::vector<Row> take_rows(const Workload& workload) {
  std::vector<Row> rows;
  for (const FirmLoad& load : workload.firms) {
    while (const auto arrival = load.source->take_arrival()) {
      rows.emplace_back(arrival->offset.count(), load.firm, arrival->payload_size);
    }
  }
  return rows;
}

Workload parse_trace(std::string_view text, Duration duration = kMaxWorkloadDuration) {
  const FileDescriptor file(memfd_create("trace", MFD_CLOEXEC));
  if (write(file.get(), text.data(), text.size()) < 0) throw_system_error("write");
  return load_trace("/proc/self/fd/" + std::to_string(file.get()), duration);
}

TEST(PoissonWorkload, HasTheStandardRateSharesAndSizes) {
  const std::vector<Row> rows = take_rows(make_poisson_workload({.duration = 200ms}));
  const auto compute_share = [&](auto predicate) {
    const auto count =
        std::ranges::count_if(rows, [&](const Row& row) { return std::apply(predicate, row); });
    return static_cast<double>(count) / static_cast<double>(rows.size());
  };
  EXPECT_NEAR(static_cast<double>(rows.size()), 300'000, 3000);
  EXPECT_NEAR(compute_share([](auto, auto firm, auto) { return firm == 0; }), 0.1434, 0.003);
  EXPECT_NEAR(compute_share([](auto, auto firm, auto) { return firm == 9; }), 0.0143, 0.001);
  EXPECT_EQ(compute_share([](auto, auto, auto size) { return size < 64 || size > 4096; }), 0);
  EXPECT_NEAR(compute_share([](auto, auto, auto size) { return size <= 128; }), 0.95, 0.002);
  EXPECT_NEAR(compute_share([](auto, auto, auto size) { return size > 512; }), 0.005, 0.001);
}

TEST(PoissonWorkload, DependsOnlyOnItsOptions) {
  const auto make_rows = [](std::uint64_t seed) {
    return take_rows(make_poisson_workload({.duration = 1ms, .seed = seed}));
  };
  EXPECT_EQ(make_rows(1), make_rows(1));
  EXPECT_NE(make_rows(1), make_rows(2));
}

TEST(PoissonWorkload, ExponentZeroGivesEqualShares) {
  const Workload workload =
      make_poisson_workload({.rate = 400, .duration = 1s, .firm_count = 4, .firm_exponent = 0});
  for (const FirmLoad& load : workload.firms) EXPECT_DOUBLE_EQ(load.expected_order_count, 100);
}

TEST(PoissonWorkload, PartitionsEvenly) {
  for (const auto& group : partition_firms(make_poisson_workload({.duration = 1s}).firms, 6)) {
    double order_count = 0;
    for (const FirmLoad& load : group) order_count += load.expected_order_count;
    EXPECT_NEAR(order_count, 250'000, 1000);
  }
}

TEST(PoissonWorkload, PartitionsByLane) {
  constexpr std::uint32_t kLaneCount = 4;
  for (std::size_t group_count = 1; group_count <= 9; ++group_count) {
    const auto groups = partition_firms(make_poisson_workload({}).firms, group_count, kLaneCount);
    std::size_t firm_count = 0;
    std::size_t connection_count = 0;
    for (const auto& group : groups) {
      std::set<std::uint32_t> lanes;
      for (const FirmLoad& load : group) lanes.insert(load.firm % kLaneCount);
      firm_count += group.size();
      connection_count += lanes.size();
    }
    EXPECT_EQ(groups.size(), group_count);
    EXPECT_EQ(firm_count, 600);
    EXPECT_EQ(connection_count, std::max<std::size_t>(group_count, kLaneCount));
  }
}

TEST(Trace, AcceptsFilesAsPeopleSaveThem) {
  for (const std::string_view text : {
           "offset_ns,firm_id,payload_size\n0,3,64\n900,3,4096\n",
           "offset_ns,firm_id,payload_size\r0,3,64\r900,3,4096\r",
           "offset_ns;firm_id;payload_size\n0;3;64\n900;3;4096\n",
           "offset_ns\tfirm_id\tpayload_size\tnote\n0\t3\t64\t\n900\t3\t4096\t\"\"\"\t\"\n",
           "offset_ns,firm_id,payload_size\n0.0,3,64\n900.0,3,4096.0\n",
           "\xEF\xBB\xBFoffset_ns,firm_id,payload_size\r\n0,3,64\r\n900,3,4096",
           "\n offset_ns , firm_id,\tpayload_size\n\n 0, 3, 64 \n  \n900,3,4096\n,,\n",
           "\"firm_id\",\"side\",\"offset_ns\",\"payload_size\"\n3,B,900,\"4096\"\n3,S,0,64\n",
       }) {
    EXPECT_THAT(take_rows(parse_trace(text)), ElementsAre(Row{0, 3, 64}, Row{900, 3, 4096}))
        << text;
  }
}

TEST(Trace, StopsAtTheDuration) {
  EXPECT_THAT(take_rows(parse_trace("offset_ns,firm_id,payload_size\n5,0,1\n10,0,1\n", 10ns)),
              ElementsAre(Row{5, 0, 1}));
}

TEST(Trace, NamesTheCauseOfAnError) {
  const std::string header = "offset_ns,firm_id,payload_size\n";
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"", "header"},
           {header, "no orders"},
           {"offset_ns|firm_id|payload_size\n0|0|1\n", "one column offset_ns"},
           {"firm_id," + header, "one column firm_id"},
           {std::string("o\0f\0f\0", 6), "UTF-16"},
           {header + "0,\"0,1\n", "line 2: a quote"},
           {"Offset_ns,Firm_id,Payload_size\n", "first line is \"Offset_ns,Firm_id,Payload_size\""},
           {header + "1.000,0,64\n", "offset_ns is \"1.000\""},
           {header + "0,0\n", "line 2: there are 2 fields, expected 3"},
           {header + "0,0,0\n", "line 2: payload_size is \"0\""},
           {header + "0,0,4097\n", "from 1 to 4096"},
           {header + "0,,64\n", "firm_id is \"\""},
           {header + "-1,0,64\n", "offset_ns is \"-1\""},
           {header + "#N/A,0,64\n", "offset_ns is \"#N/A\""},
           {header + "1e6,0,64\n", "offset_ns is \"1e6\""},
           {header + "1700000000000000000,0,64\n", "offset_ns"},
       }) {
    EXPECT_THAT([&text = text] { parse_trace(text); },
                ThrowsMessage<InputError>(HasSubstr(message)));
  }
  EXPECT_THROW(static_cast<void>(load_trace("/nonexistent.csv")), InputError);
}

}  // namespace
}  // namespace slotlog::bench

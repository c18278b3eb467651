// Writes that went as one, in a batch that submit() cuts.
#include <gtest/gtest.h>

#include "client_core/order/lineup.h"

namespace pagepool {
namespace {

struct FirstPart final : Lineup {
  explicit FirstPart(Permits& permits) : Lineup(permits) {}
  void on_finished(Request& /*request*/) override {}
};

TEST(CutReruns, TheFirstPartRunsAgainThoseOfTheRestThatAreUnchanged) {
  const Region region{1, 8, "r"};
  std::vector<Request> writes(3, Request::fetch_add(region, 5, 0, 1));
  for (Request& write : writes) {
    write.status = Status::in_doubt;
    write.in_doubt = true;
  }
  Doubts doubts(7);
  doubts.add(page_key(1, 5), 1, std::array{writes.data(), &writes[1], &writes[2]});
  writes[2].offset = 8;

  Permits permits(1);
  FirstPart part(permits);
  part.line_up(std::span(writes).first(1), true);
  EXPECT_FALSE(part.reruns(Doubts::label_of(writes[1])));
  part.count_reruns_in(std::span(writes).subspan(1));
  EXPECT_TRUE(part.reruns(Doubts::label_of(writes[0])));
  EXPECT_TRUE(part.reruns(Doubts::label_of(writes[1])));
  EXPECT_FALSE(part.reruns(Doubts::label_of(writes[2])));
}

}  // namespace
}  // namespace pagepool

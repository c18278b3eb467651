// Holds calls that mix pages, reads, failures, conflicts and new work to a plain model, which runs them in
// turn.
#include <deque>
#include <map>
#include <random>

#include "client_core/order/reruns.h"
#include "protocol/operations.h"
#include "tests/client/connected.h"

namespace pagepool {
namespace {

enum class Way : uint8_t { kRun, kRunUnfinished, kCutSubmit, kOneAtATime };

/// A program on two words of three pages. A request fails, unsent, if it is given no time.
class MixedProgram {
 public:
  static constexpr uint64_t kPages = 3;

  MixedProgram(Client& client, const Region& region, uint64_t first_page, Way way, uint32_t seed)
      : client_(client), region_(region), first_page_(first_page), way_(way), dice_(seed) {}

  void run() {
    for (int round = 0; round < 6 || !left_.empty(); ++round) {
      ASSERT_LT(round, 100) << "some requests fail for ever";
      std::vector<Request> array = next_array(round < 6);
      number(array);
      call(array);
      left_.clear();
      for (const Request& request : array) {
        item_of(request).result = request;
        if (request.status == Status::ambiguous) {
          EXPECT_TRUE(item_of(request).is_misplaced) << "request " << item_of(request).age << " is refused";
        } else if (!request.finished() || (request.status == Status::conflict && round < 5)) {
          left_.push_back(request);
        }
        if (request.finished()) outcomes_.push_back(item_of(request));
      }
    }
    replay();
  }

 private:
  struct Item {
    Swap<uint64_t> words;  ///< Its buffer.
    uint64_t age = 0;
    bool is_misplaced = false;
    bool is_repeat = false;  ///< Of a conflict.
    Request result;
  };

  bool one_in(uint32_t count) { return dice_() % count == 0; }
  static Item& item_of(const Request& request) { return *static_cast<Item*>(request.user); }

  Request new_request() {
    Item& item = items_.emplace_back(Item{.words = {.expected = dice_() % 3, .desired = dice_() % 3}});
    const uint64_t page = first_page_ + dice_() % kPages;
    const uint32_t offset = one_in(2) ? 8 : 0;
    Request request = one_in(3)   ? Request::read_range(region_, page, offset,
                                                        std::as_writable_bytes(std::span(&item.words.found, 1)))
                      : one_in(3) ? Request::fetch_add(region_, page, offset, 1)
                      : one_in(2) ? Request::compare_swap(region_, page, offset, item.words)
                                  : Request::write_range(region_, page, offset,
                                                         std::as_bytes(std::span(&item.words.desired, 1)));
    request.user = &item;
    return request;
  }

  /// A conflict is submitted again as it is. The other calls are given a new request in its place.
  std::vector<Request> next_array(bool has_new_work) {
    std::vector<Request> array = left_;
    for (Request& request : array) {
      if (!request.finished()) continue;
      item_of(request).age = 0;
      item_of(request).is_repeat = true;
      if (way_ != Way::kCutSubmit) request = new_request();
    }
    is_parted_ = way_ == Way::kOneAtATime && !array.empty();
    for (size_t count = has_new_work && !is_parted_ ? dice_() % 12 : 0; count > 0; --count)
      array.push_back(new_request());
    if (is_parted_) {
      // Separate calls have no order, so it runs only failures that have an age. It may give up a read.
      std::erase_if(array, [&](const Request& each) {
        return mark_in(each) == 0 || (!is_write(each.operation) && one_in(2));
      });
    } else if (one_in(2)) {
      std::ranges::shuffle(array, dice_);
    } else if (one_in(2)) {
      std::ranges::stable_sort(array, {}, &Request::page);
    }
    for (Request& request : array) request.timeout = has_new_work && one_in(6) ? -1s : 0s;
    return array;
  }

  /// Gives each its place in the order of docs/reference/batches.md.
  void number(std::span<const Request> array) {
    std::vector<Request> in_the_way;
    for (const Request& request : array) {
      Item& item = item_of(request);
      const bool writes = is_write(request.operation);
      if (!writes && mark_in(request) == 0) item.age = 0;  // It has failed beside no write, if at all.
      const bool is_misplaced =
          item.age != 0 && std::ranges::any_of(in_the_way, [&](const Request& ahead) {
            const bool both_add =
                request.operation == Operation::fetch_add && ahead.operation == request.operation;
            return ahead.page == request.page && (!writes || (ahead.offset == request.offset && !both_add));
          });
      if (writes ? item.age == 0 && !item.is_repeat : is_misplaced) in_the_way.push_back(request);
      if (writes && is_misplaced) item.is_misplaced = true;
      if (item.age == 0 || (!writes && is_misplaced)) item.age = ++taken_;
    }
  }

  void call(std::span<Request> array) {
    if (way_ == Way::kRun) client_.run(array);
    if (way_ == Way::kRunUnfinished) client_.run_unfinished(array);
    for (std::span rest = array; way_ == Way::kCutSubmit && !rest.empty(); client_.flush())
      rest = rest.subspan(client_.submit(rest, {}));
    if (way_ == Way::kOneAtATime && !is_parted_) client_.run_unfinished(array);
    for (size_t index = 0; is_parted_ && index < array.size(); ++index)
      client_.run_unfinished(array.subspan(index, 1));
  }

  void replay() {
    std::map<std::pair<uint64_t, uint32_t>, uint64_t> words;
    std::map<uint64_t, uint64_t> versions;
    std::ranges::sort(outcomes_, {}, &Item::age);
    for (const auto& [buffer, age, is_misplaced, is_repeat, result] : outcomes_) {
      SCOPED_TRACE(testing::Message() << "request " << age);
      uint64_t& word = words[{result.page, result.offset}];
      const bool swaps = result.operation == Operation::compare_swap;
      const bool adds = result.operation == Operation::fetch_add;
      ASSERT_FALSE(is_misplaced);
      ASSERT_EQ(result.status, swaps && word != buffer.expected ? Status::conflict : Status::ok);
      ASSERT_TRUE(result.operation == Operation::write_range ||
                  word == (adds ? result.previous : buffer.found));
      if (result.ok() && is_write(result.operation)) {
        word = adds ? word + 1 : buffer.desired;
        ++versions[result.page];
      }
      ASSERT_EQ(result.version, versions[result.page]);
    }
  }

  Client& client_;
  const Region& region_;
  uint64_t first_page_;
  Way way_;
  std::mt19937 dice_;
  std::deque<Item> items_;
  std::vector<Request> left_;
  std::vector<Item> outcomes_;
  uint64_t taken_ = 0;
  bool is_parted_ = false;
};

class SequentialModel : public Connected {
 protected:
  void check(Way way) {
    constexpr uint32_t kPrograms = 300;
    Client narrow({.config = pool.config(), .timeout = 30s, .max_in_flight = 3});
    const Region words = narrow.create_region("words", kPrograms * MixedProgram::kPages);
    for (uint32_t index = 0; index < kPrograms && !HasFailure(); ++index) {
      const uint32_t seed = GTEST_FLAG_GET(random_seed) * kPrograms + index;
      SCOPED_TRACE(testing::Message() << "seed " << seed);
      MixedProgram(narrow, words, index * MixedProgram::kPages, way, seed).run();
    }
  }
};

TEST_F(SequentialModel, HoldsForRun) { check(Way::kRun); }
TEST_F(SequentialModel, HoldsForRunUnfinished) { check(Way::kRunUnfinished); }
TEST_F(SequentialModel, HoldsForASubmitThatIsCut) { check(Way::kCutSubmit); }
TEST_F(SequentialModel, HoldsForOneAtATime) { check(Way::kOneAtATime); }

}  // namespace
}  // namespace pagepool

#include "service/etcd/database_file.h"

#include <random>

#include "directory/log/format.h"
#include "service/etcd/table_check.h"
#include "tests/etcd/etcd_trio.h"

namespace pagepool {
namespace {

class DatabaseFile : public EtcdTrio {
 protected:
  /// A clean stop writes it.
  std::string database_of_member_0() {
    EXPECT_TRUE(all_serve());
    signal(0, SIGTERM);
    process(0).wait();
    return file_contents(voter(0) / "member/snap/db");
  }

  void write_and_delete(int commits, size_t most_bytes) {
    for (int round = 0; round < commits; ++round) {
      StoreTransaction changes{"never"};
      for (int key = 0; key < 50; ++key) {
        const std::string name = std::to_string(1000 + (round * 37 + key) % 900);
        changes.puts.push_back({name, expected[name] = name + std::string(random() % most_bytes, 'v')});
      }
      commit(changes);
    }
    commit({.key = "never", .deletes = {{"1010", "1040"}}});
    expected.erase(expected.find("1010"), expected.find("1040"));
  }

  std::map<std::string, std::string> expected;
  std::minstd_rand random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(DatabaseFile, GivesTheLatestValueOfEachKeyThatIsLeft) {
  write_and_delete(40, 10'000);
  const std::string file = database_of_member_0();
  EXPECT_TRUE(keys_in_database(file) == DatabaseKeys(expected.begin(), expected.end()));
}

TEST_F(DatabaseFile, ANewOneHasNoKeys) {
  EXPECT_EQ(keys_in_database(database_of_member_0()), DatabaseKeys{});
}

TEST_F(DatabaseFile, AFlippedKeyThatBringsBackAnOlderHeadIsDamage) {
  const std::string head = StoreKeys(cluster().pool).head();
  std::string flipped = head;
  flipped[0] ^= 1;
  put(head, encode_head({.commits = 2}));
  put(flipped, encode_head({.commits = 1}));
  std::ignore = database_of_member_0();
  EXPECT_TRUE(check_table_on_disk(voter(0), cluster().pool).loads());
  start(0);
  put(flipped, encode_head({.commits = 3}));
  std::ignore = database_of_member_0();
  EXPECT_TRUE(check_table_on_disk(voter(0), cluster().pool).is_damaged());
}

TEST_F(DatabaseFile, AFlipThatHidesTheBucketOrAPagesLastKeysIsDamage) {
  put("first", "value");
  put("second", "value");
  put("third", std::string(2000, 'v'));  // The bucket then has a page of its own.
  const std::string sound = database_of_member_0();
  ASSERT_NE(keys_in_database(sound), std::nullopt);

  std::string file = sound;
  for (size_t at = 0; (at = file.find("key", at)) != std::string::npos;) file[at + 1] ^= 1;
  EXPECT_EQ(keys_in_database(file), std::nullopt);

  constexpr size_t kCountAt = 10;
  file = sound;
  for (size_t at = 0; (at = file.find("third", at + 1)) != std::string::npos;)
    --file[at / 4096 * 4096 + kCountAt];
  EXPECT_EQ(keys_in_database(file), std::nullopt);
}

TEST_F(DatabaseFile, DamageIsNeverFollowedOutOfTheFile) {
  write_and_delete(4, 20);
  std::string file = database_of_member_0();
  size_t malformed = 0;
  // Links, counts and sizes are at the start of a page.
  for (size_t page = 0; page < file.size(); page += 4096) {
    for (size_t bit = 0; bit < size_t{48} * 8; ++bit) {
      char& byte = file[page + bit / 8];
      const char sound = std::exchange(byte, static_cast<char>(byte ^ (1U << (bit % 8))));
      const auto keys = keys_in_database(file);
      malformed += keys ? 0 : 1;
      for (const auto& [key, value] : keys.value_or(DatabaseKeys{}))
        ASSERT_TRUE(value.empty() || value.data() + value.size() <= file.data() + file.size());
      byte = sound;
    }
  }
  EXPECT_GT(malformed, 0);
  for (const size_t size : {0, 100, 8192})
    EXPECT_EQ(keys_in_database(file.substr(0, size)), std::nullopt) << size;
}

}  // namespace
}  // namespace pagepool

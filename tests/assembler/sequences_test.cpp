#include "examples/assembler/sequences.h"

#include <gmock/gmock.h>
#include <unistd.h>
#include <zlib.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "tests/assembler/genome.h"

namespace pagepool::assembler {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

struct Sequences : testing::Test {
  ~Sequences() override { std::filesystem::remove(path); }

  /// The mode "wT" makes zlib write plain text.
  void save(const std::string& text, const char* mode) const {
    gzFile file = gzopen(path.c_str(), mode);
    gzwrite(file, text.data(), text.size());
    gzclose(file);
  }

  [[nodiscard]] std::string gzipped(const std::string& text) const {
    save(text, "w");
    std::ifstream file(path);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  [[nodiscard]] std::string read(const std::string& contents) const {
    std::ofstream(path) << contents;
    return read();
  }

  /// The bases, or the error.
  [[nodiscard]] std::string read() const {
    try {
      return read_sequences({path});
    } catch (const std::exception& error) {
      return error.what();
    }
  }

  const std::string path = testing::TempDir() + "reads-" + std::to_string(getpid());
};

TEST_F(Sequences, EveryWayOfSavingGivesTheSameBases) {
  for (const char* text : {
           ">a\nACGTNA\n>b\nGGT\n",
           ">a\r\nACGTNA\r\n>b\r\nGGT\r\n",
           ">a\rACGTNA\r>b\rGGT",
           "\xEF\xBB\xBF>a\nacgurA\n\xEF\xBB\xBF>b\nGGT",
           "\n; note\n>a ACGT\nAC \n\n GT\t-A\n\n>b\nGGT\n\n\n",
           "@a\nACGTNA\n+\nIIIIII\n@b\nGGT\n+b\nIII",
           "@a\r\nACG\r\nTYA\r\n+\r\n@II\r\n+II\r\n\r\n@b\r\nggt\r\n+\r\n@>;\r\n",
       }) {
    for (const char* mode : {"wT", "w"}) {
      save(text, mode);
      EXPECT_EQ(read(), "ACGTNANGGTN") << text;
    }
  }
}

TEST_F(Sequences, ALineOfAnyLengthIsOneLine) {
  for (const char* ending : {"\n", "\r\n", "\r"}) {
    std::string text;
    for (size_t length = 1; length <= 1100; ++length) text.append(length, '>').append(ending);
    EXPECT_THAT(read(text + "!"), HasSubstr("line 1101: '!' is not a base"));
  }
}

TEST_F(Sequences, ReadsAnEmptyReadAndJoinedGzipFiles) {
  save("@a\n\n+\n\n", "w");
  save("@b\nAC\n+\nII\n", "a");
  EXPECT_EQ(read(), "NACN");
}

TEST_F(Sequences, PaddingBetweenGzipMembersHidesNoReads) {
  const std::string genome = random_genome(300'000, 1);
  const std::string first = gzipped(">a\n" + genome + "\n");
  const std::string second = gzipped(">b\nGGT\n");
  // The last puts the second member's first byte at the end of a block.
  for (const std::string& padding :
       {"\n"s, "\r\n"s, std::string(512, '\0'), std::string(3 * 65'536 - 1 - first.size(), '\0')}) {
    std::string contents;
    for (const std::string& member : {first, second}) contents.append(member).append(padding);
    EXPECT_TRUE(read(contents) == genome + "NGGTN") << padding.size();
  }
}

TEST_F(Sequences, WhateverElseFollowsAGzipMemberIsNamed) {
  const std::string first = gzipped(">a\nACGT\n");
  const std::string second = gzipped(">b\nGGT\n");
  EXPECT_THAT(read(first + ">b\nGGT\n"), HasSubstr(std::to_string(first.size()) + " bytes are gzip"));
  EXPECT_THAT(read(first + second.substr(1)), HasSubstr("the rest is not"));
  for (size_t size = 1; size < second.size(); ++size) {
    EXPECT_THAT(read(first + second.substr(0, size)), HasSubstr("the gzip file is truncated")) << size;
  }
  std::string damaged = first + second;
  ++damaged[damaged.size() - 5];
  EXPECT_THAT(read(damaged), HasSubstr("the gzip file is damaged"));
}

TEST_F(Sequences, ABgzipFileMustHaveItsEmptyLastMember) {
  const auto block = [&](const std::string& text) {
    std::string member = gzipped(text).insert(10, "\6\0BC\2\0\0\0"s);
    member[3] = 4;  // It has an extra field.
    member[16] = static_cast<char>(member.size() - 1);
    return member;
  };
  EXPECT_EQ(read(block(">a\nAC") + block("GT\n") + block("")), "ACGTN");
  EXPECT_THAT(read(block(">a\nAC")), HasSubstr("the gzip file is truncated"));
}

TEST_F(Sequences, NamesWhatIsWrongAndWhere) {
  for (const auto& [text, problem] : std::vector<std::pair<std::string, std::string>>{
           {"", "holds no sequences"},
           {">a\tACGT\n>b\tGGT\n", "line 2: the file holds only names"},
           {"ACGT\n", "line 1: FASTA must begin with '>'"},
           {">protein\r\n\r\nMKVLE\r\n", "line 3: 'L' is not a base"},
           {"@a\nACGT\n", "line 2: the file is truncated"},
           {"@a\nACGT\n+\nII", "line 4: the file is truncated"},
           {"@a\nACGT\n+\nIIIII\n", "line 4: the qualities do not match"},
           {"@a\nAC\n+\nII\n>b\nAC\n", "line 5: a FASTQ record must begin with '@'"},
           {"\xFF\xFE>\0a\0"s, "UTF-16"},
           {"BZh91AY&SY\0"s, "packed with bzip2"},
           {"\xFD\x37zXZ\0"s, "packed with xz"},
           {"\x28\xB5\x2F\xFD\0"s, "packed with zstd"},
           {"PK\3\4\0"s, "packed with zip"},
       }) {
    save(text, "wT");
    EXPECT_THAT(read(), HasSubstr(problem));
  }
}

TEST_F(Sequences, AnEmptyFileBesideAnotherAddsNothing) {
  save(">a\nACGT\n", "w");
  EXPECT_EQ(read_sequences({"/dev/null", path, "/dev/null", path}), "ACGTNACGTN");
}

TEST_F(Sequences, RefusesATruncatedGzipFileAndAMissingOne) {
  save(">a\n" + random_genome(200'000, 1), "w");
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 3);
  EXPECT_THAT(read(), HasSubstr("the gzip file is truncated"));
  std::filesystem::remove(path);
  EXPECT_THAT(read(), HasSubstr("No such file"));
}

}  // namespace
}  // namespace pagepool::assembler

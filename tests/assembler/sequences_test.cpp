#include "examples/assembler/sequences.h"

#include <gmock/gmock.h>
#include <unistd.h>
#include <zlib.h>

#include <filesystem>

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

  /// The bases, or the error.
  [[nodiscard]] std::string read() const {
    std::string bases;
    try {
      read_sequences(path, bases);
    } catch (const std::exception& error) {
      return error.what();
    }
    return bases;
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

TEST_F(Sequences, ReadsAnEmptyReadAndJoinedGzipFiles) {
  save("@a\n\n+\n\n", "w");
  save("@b\nAC\n+\nII\n", "a");
  EXPECT_EQ(read(), "NACN");
}

TEST_F(Sequences, NamesWhatIsWrongAndWhere) {
  for (const auto& [text, problem] : std::vector<std::pair<std::string, std::string>>{
           {"", "holds no sequences"},
           {"ACGT\n", "line 1: FASTA must begin with '>'"},
           {">protein\r\n\r\nMKVLE\r\n", "line 3: 'L' is not a base"},
           {"@a\nACGT\n", "line 2: the file is truncated"},
           {"@a\nACGT\n+\nII", "line 4: the file is truncated"},
           {"@a\nACGT\n+\nIIIII\n", "line 4: the qualities do not match"},
           {"@a\nAC\n+\nII\n>b\nAC\n", "line 5: a FASTQ record must begin with '@'"},
           {"\xFF\xFE>\0a\0"s, "UTF-16"},
       }) {
    save(text, "wT");
    EXPECT_THAT(read(), HasSubstr(problem));
  }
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

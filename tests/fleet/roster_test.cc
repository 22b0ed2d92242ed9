#include "roster/roster.h"

#include <fmt/format.h>

#include "support/result_matchers.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

Result<std::vector<Enrollment>> parse_roster(std::string_view text, const char* name_column) {
  return roamlink::parse_roster(text, {name_column});
}

TEST(RosterTest, ReadsSpreadsheetDialects) {
  for (const char* text : {
           "name\nalice\n007",
           "name\ralice\r007\r",
           "\xef\xbb\xbf\"Name\",Crew\r\n\"alice\",\"North, 1\"\r\n007,South\r\n",
           "sep=;\nOwner;NAME\nDoe, Jos\xe9;alice\n\"two\nlines\";007\n",
           "Flood roster, May\t\t\n\t\t\n\tName \tSize\t\n\t alice\xc2\xa0\t5\" "
           "screen\t\n\n\t007\xa0\t6\n\t\t\n",
           "name|crew\nalice|1\nname|crew\n007|2\n",
       }) {
    const auto enrollments = parse_roster(text, "name");
    ASSERT_THAT(enrollments, IsOk()) << text;
    EXPECT_THAT(*enrollments, ElementsAre(Enrollment{"alice"}, Enrollment{"007"})) << text;
  }
}

TEST(RosterTest, ReadsSelectedColumnAndPublicKeys) {
  const PublicKey key{1, 2, 3};
  const std::string text = "Name,Call sign,Public_Key\nJane Doe,n-1," + format_public_key(key);
  EXPECT_THAT(parse_roster(text, "call-sign").value(), ElementsAre(Enrollment{"n-1", key}));
}

TEST(RosterTest, ReadsAmbiguousRowsOnlyWithTheirDeviceCount) {
  for (const char* text : {
           "Radio,Type\na,phone\nb,tablet\nc,radio\n",
           "Radio,Type\na,radio\nb,radio\nc,phone\n",
           "Radio,Type\na,Radio\nb,Radio\nc,Radio\n",
           "Radio,Note\na,Spare\nb,radio\nc,\n",
           "Type,Radio\nradio,a\nphone,b\nradio,c\n",
           "Radio,Crew\na,north\nb,north\n\nc,\n",
       }) {
    EXPECT_THAT(parse_roster(text, "Radio"), IsError(ErrorCode::kCorruptData, "--device-count"))
        << text;
    EXPECT_THAT(roamlink::parse_roster(text, {"Radio", 2}),
                IsError(ErrorCode::kCorruptData, "--device-count is 2, but 3 rows"))
        << text;
    const auto enrollments = roamlink::parse_roster(text, {"Radio", 3});
    ASSERT_THAT(enrollments, IsOk()) << text;
    EXPECT_THAT(*enrollments, ElementsAre(Enrollment{"a"}, Enrollment{"b"}, Enrollment{"c"}));
  }
}

TEST(RosterTest, ReadsNumberedDeviceBesideHeaderText) {
  for (const char* text :
       {"Radio,Type\nn1,radio\n", "Radio,Type\nn1,radio\nn2,phone\nn3,tablet\nn4,radio\n"}) {
    EXPECT_THAT(parse_roster(text, "Radio"), IsOk()) << text;
  }
}

TEST(RosterTest, ReadsNumberedDevicesWithTraitsOfTitles) {
  for (const char* text :
       {"Name,Crew\nNorth-1,north\n\nSouth-1,\n", "Name\nNorth-1\n\nSouth-1\n"}) {
    EXPECT_THAT(parse_roster(text, "name").value(),
                ElementsAre(Enrollment{"North-1"}, Enrollment{"South-1"}));
  }
}

TEST(RosterTest, ReadsRowsThatCanOnlyBeDevices) {
  for (const char* text : {
           "id,name\n1,david\n2,astrid\n3,bob\n",
           "Team,Name\nnorth,RedTeam\nsouth,BlueTeam\nwest,Base\n",
           "North\nName,Owner\nRadio-North,Jo\nRadio-2,Al\nRadio-3,Ed\n",
           "Name,Emergency priority\nnorth-1,no\nnorth-2,\nDispatch,yes\n",
           "Name,Owner,Emergency priority\nnorth-1,Jo,\nnorth-2,Al,\ndispatch,,yes\n",
           "Name\r\r\nAlice\r\r\nBob\r\r\nCarol\r\r\n",
           "Name,Crew\n\nalice,north\n\nbob,\n\ncarol,south\n",
           "Name,Owner\nnorth-1,Jo\nnorth-2,Al\nspare1,\n",
           "Name,Owner\nann.lee,Ann\nbob.ray,Bob\neva.de-vries,\n",
       }) {
    const auto enrollments = parse_roster(text, "name");
    EXPECT_THAT(enrollments, IsOk()) << text;
    EXPECT_THAT(enrollments.value_or(std::vector<Enrollment>()), testing::SizeIs(3)) << text;
  }
}

TEST(RosterTest, RefusesRowThatMayStartListWithOtherColumnOrder) {
  for (const char* text : {
           "name,crew\na,North\nteam,name\nSouth,b\n",
           "name,crew\na,North\ncrew,name\nSouth,north\nEast,name\n",
           "name,crew\na,North\nName,team\nb,North\n",
       }) {
    EXPECT_THAT(parse_roster(text, "name"),
                IsError(ErrorCode::kCorruptData, "row 3: it looks like a header"))
        << text;
  }
}

TEST(RosterTest, RefusesSecondHeaderBesideValuesOfItsColumn) {
  for (const char* text : {
           "Radio,Type\na,radio\nb,radio\nKind,Radio\nphone,c\ntablet,d\n",
           "Radio,Type\na,Radio\nb,Radio\nKind,Radio\nphone,c\ntablet,d\n",
           "Radio,Buddy\na,b\nc,d\nId,Radio\nx1,b\nx2,d\n",
           "Radio,Crew\na,North\nb,North\nTeam,Radio\n",
       }) {
    EXPECT_THAT(parse_roster(text, "Radio"),
                IsError(ErrorCode::kCorruptData, "row 4: it looks like a header"))
        << text;
  }
}

TEST(RosterTest, RefusesSecondHeaderInAnotherLetterCase) {
  for (const char* text : {
           "Radio,Type\na,radio\nb,radio\nkind,radio\nphone,c\ntablet,d\n",
           "Radio,Buddy\na,b\nc,d\nID,RADIO\nx1,b\nx2,d\n",
           "Radio,Buddy\na,b\nc,d\nid,radio\nx1,b\nx2,d\n",
           "Radio,Buddy\na,b\nc,d\nid,radio\nx1,b\nRadio,Buddy\ne,a\nf,a\n",
           "Radio,Type\nn1,radio\nn2,radio\nkind,radio\nphone,n3\n",
           "Radio,Crew\na,North\nb,North\nTEAM,RADIO\n",
           "Name,Crew\nalice,north\nbob,\nteam,name\n",
           "Name,Crew\nn1,north\nn2,north\nCrew2,name\nsouth,s1\neast,s2\n",
           "Name,Crew\nn1,north\nn2,north\ncrew2,name\nteam1,s1\nteam2,s2\n",
           "Radio,Crew\nn1,north\nn2,north\nCrew2,radio\nsouth,s1\neast,s2\n",
           "Radio,Crew\na,North\nb,North\nteam,radio\n",
           "Radio,Crew\na,North\nb,North\nRADIO,CREW\nc,South\n",
       }) {
    EXPECT_THAT(parse_roster(text, std::string_view(text).starts_with("Name") ? "name" : "Radio"),
                IsError(ErrorCode::kCorruptData, "row 4: it looks like a header"))
        << text;
  }
}

TEST(RosterTest, ReportsInvalidRowsByNumber) {
  const std::string key = format_public_key({});
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"Title\r\n\r\nname,note\r\nalice,\"a\r\nb\"\r\n\r\nAlice,\r\n",
       "row 6: name 'Alice' duplicates row 4"},
      {"name\nJane Doe\nbob\n1.2E+11\n", "2 invalid rows"},
      {"name\nDoe,John\n", "row 2: it has 2 cells"},
      {"name,crew\n,North\n", "row 2: the name is empty"},
      {"name,count\nalice,1\nTotal,1\n", "row 3: 'Total' looks like a summary"},
      {"name,count\nalice,1\nTotals,1\n", "row 3: 'Totals' looks like a summary"},
      {"Name,Flood\ncrew,name\nnorth,alice\n", "row 2: it looks like a header"},
      {"name,note\nalice,\"open\nbob,x\n", "row 2: a quotation mark"},
      {"name,public key\nalice,\n", "row 2: invalid public key"},
      {fmt::format("name,public key\na,{0}\nb,{0}\n", key),
       "row 3: the public key duplicates row 2"},
      {"name,Name\na,b\n", "two name"},
      {"alice\nbob\n", "--name-column"},
      {"", "--name-column"},
      {"name\n\n", "no device"},
      {std::string("\xff\xfen\0a\0m\0e\0", 10), "CSV UTF-8"},
  };
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(parse_roster(text, "name"), IsError(ErrorCode::kCorruptData, message)) << text;
  }
}

TEST(RosterTest, RefusesQuotationMarkThatHidesRowsOrCells) {
  for (const char* text : {
           "name,owner\na,\"Garcia, Jose\nb,x\nc,\"Lee, Ann\"\nd,y\n",
           "name,owner\na,\"Doc\" Smith\nb,x\nc,screen of 5\"\n",
           "name,owner,crew\ra,\",North\rb,x,North\rc,\",North\r",
           "owner,unit,name,crew\n\"Doc\" Smith,\"U, 1\",a,North\n",
           "\n\"Flood\" roster\nname,owner\na,\"Lee, Ann\"\nname,owner\nb,x\n",
       }) {
    EXPECT_THAT(parse_roster(text, "name"),
                IsError(ErrorCode::kCorruptData, "row 2: a quotation mark"))
        << text;
  }
}

TEST(RosterTest, ReadsQuotedCellsAndConcatenatedLists) {
  for (const char* text : {
           "name,note\na,\"5\"\" screen,\nBerlin, Germany\"\nb,\"\"\"Doc\"\", Smith\"\n",
           "\xef\xbb\xbf\"Name\"\r\n\"a\"\r\n\xef\xbb\xbf\"Name\"\r\n\"b\"\r\n",
           "Crew North,\nName,Owner\na,Jose\n,\nCrew South,\nName,Owner\nb,Zoe\n",
           "Crew:,North 1\n\nOwner,Name\nJose,a\n\nCrew:,South 1\n\nOwner,Name\nZoe,b\n",
           "Roster\nName\na\nRoster\nName\nb\n",
           "Name;Surname, first name\na;Garcia, Jose\nb;Adams, Zoe\n",
           "Name;\"Surname, name\"\na;Garcia, Jose\nb;Adams, Zoe\n",
           "Owner,Name\nJose,a,\nZoe,b,\n",
           "Name\na\n\nb\n",
           "Name,Note\n\na\n\nb\n",
           "Name,Crew\na,north\nb,\n",
           "Name,Damage\na,Total\nb,Sum\n",
       }) {
    const auto enrollments = parse_roster(text, "name");
    ASSERT_THAT(enrollments, IsOk()) << text;
    EXPECT_THAT(*enrollments, ElementsAre(Enrollment{"a"}, Enrollment{"b"})) << text;
  }
}

TEST(RosterTest, RefusesRowsThatMayNotBeDevices) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"Name;Surname, name\na;Garcia, Jose\n", "both ',' and ';'"},
      {"Call sign\tSurname, name\na\tGarcia, Jose\n", "both ',' and '\\t'"},
      {"Name,Owner\na,Jose\nSouth,\nName,Owner\nb,Zoe\n", "row 3: it may be a title"},
      {"Name,Owner\nNorth,\nn1,Jo\n,\nSouth,\ns1,Al\n", "row 5: it may be a title"},
      {"Name,Owner\nn1,Jo\n\nConfidential\n", "row 4: it may be a title, a footer"},
      {"Name,Crew\nalice,north\nbob,\n\nConfidential\n", "row 5: it may be a title, a footer"},
      {"Name,Crew\nalice,north\nbob,\n,\nSecret,\n", "row 5: it may be a title, a footer"},
      {"Name,Crew\nalice,north\nbob,south\n,\nsecret,\n", "row 5: it may be a title, a footer"},
      {"Name,Crew\nAlice,north\nSouth,\nBob,south\n", "row 3: it may be a title"},
      {"Name,Owner\nCrew1,\nn1,Jo\nCrew2,\nn2,Al\n", "row 4: it may be a title"},
      {"Name\nNorth\nnorth-1\nnorth-2\nSouth\nsouth-1\n", "row 5: it may be a title"},
      {"Name\nAlice\nBob\n\nConfidential\n", "row 5: it may be a title"},
      {"Name,Crew\nalice,north\nCrew,Owner\n", "row 3: it looks like a header"},
      {"Name\nnorth-1\nnorth-2Name\nsouth-1", "row 3: its name ends with the file's first cell"},
      {"Phones\nName\nn1\nn2Phones\nName\ns1", "row 4: it may be a title"},
      {"Phones\nOwner,Name\nJo,n1Phones\nOwner,Name\nAl,s1", "row 3: its name ends with"},
      {"Name\n\nAlice\n\nBob\n\n\n\nConfidential\n", "row 9: it may be a title"},
      {"North\nName\na\nSouth\nName\nb\n", "row 4: it may be a title"},
      {"Name\na\n\nSouth\nName\nb\n", "row 4: it may be a title"},
      {"Owner,Name,Notes\nZoe,a,\nSmith, John,b,\n", "row 3: it has 4 cells"},
      {"Phones\nName\na\n\nb\nName\nc\n", "row 5: it may be a title"},
      {"Owner,Name,Notes\nZoe,a,\nSmith, John,,\n", "row 3: it has 4 cells"},
      {"Name,Owner,Team,Emergency priority,Notes\na,Smith, John,,yes,\n", "row 2: it has 6 cells"},
      {"Crew,Name\nNorth,7\nGrand total:,12\n", "row 3: '12' looks like a summary"},
      {"Crew,Name\nNorth,a\nSouth,b\nGesamt,2\n", "row 4: '2' looks like a summary"},
  };
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(parse_roster(text, "name"), IsError(ErrorCode::kCorruptData, message)) << text;
  }
}

TEST(RosterTest, IgnoresAnyWhiteSpaceInColumnNames) {
  for (const char* space : {"\n", "\r\n", "\xc2\xa0", "\xa0"}) {
    EXPECT_THAT(
        parse_roster(fmt::format("name,\"Emergency{}priority\"\na,yes", space), "name").value(),
        ElementsAre(Enrollment{"a", {}, {.allows_emergency = true}}));
  }
}

TEST(PublicKeyTextTest, DetectsEveryChangedOrMissingCharacter) {
  const PublicKey key{0xab, 0xcd};
  const std::string text = format_public_key(key);
  EXPECT_EQ(parse_public_key(text).value(), key);
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string changed = text;
    changed[index] = changed[index] == '7' ? '8' : '7';
    EXPECT_FALSE(parse_public_key(changed)) << changed;
    EXPECT_FALSE(parse_public_key(text.substr(0, index)));
  }
}

TEST(RosterTest, ReadsEmergencyPriority) {
  constexpr DevicePermissions kEmergency{.allows_emergency = true};
  EXPECT_THAT(parse_roster("name,Emergency priority\na,Yes\nb,\nc,FALSE\nd,1", "name").value(),
              ElementsAre(Enrollment{"a", {}, kEmergency}, Enrollment{"b"}, Enrollment{"c"},
                          Enrollment{"d", {}, kEmergency}));
  EXPECT_THAT(parse_roster("name,emergency priority\na,maybe", "name"),
              IsError(ErrorCode::kCorruptData, "row 2: the emergency priority"));
  // A contact column of an existing roster grants nothing.
  EXPECT_THAT(parse_roster("name,emergency\na,yes", "name").value(), ElementsAre(Enrollment{"a"}));
}

}  // namespace
}  // namespace roamlink::test

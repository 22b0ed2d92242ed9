#include "wire/transfer_messages.h"

#include <gmock/gmock.h>

#include "crypto/random_sources.h"
#include "transfer/acknowledgement_tracker.h"
#include "transfer/transfer_buffers.h"
#include "virtual_storage/synthetic_content.h"

namespace roamlink::test {
namespace {

Bytes encode_message(const TransferMessage& message) {
  Bytes bytes(kMaxTransferMessageSize);
  ByteWriter writer(bytes);
  encode_transfer_message(message, writer);
  EXPECT_TRUE(writer.is_valid());
  bytes.resize(writer.get_size());
  return bytes;
}

TEST(TransferMessagesTest, RoundTripsEveryMessageAndRejectsOtherLengths) {
  constexpr TransferHandle kHandle{0xffffffff};
  constexpr std::uint64_t kOffset = kMaxTransferOffset - 1;
  const PrefixDigest digest{kOffset, {1, 2, 3}};
  const std::vector<TransferMessage> messages{
      PacketAcknowledgement{PacketSpace{15}, 0xfffffffe, 300, {{900, 1000}, {0, 1}}},
      TransferOffer{kHandle, TransferId{7}, TransferKind::kStream, kOffset, kOffset,
                    std::string(kMaxTransferNameSize, 'x')},
      TransferAcceptance{kHandle, digest, 5, 6},
      TransferQuery{kHandle, digest},
      TransferQuery{kHandle},
      TransferProgress{kHandle, 1, 2, true, false},
      TransferProgress{kHandle, 1, 2, true, true, digest.hash},
      TransferRejection{kHandle, kLastTransferFailure},
      TransferRejection{kHandle, TransferFailure::kExpired, 9},
      TransferRejection{kHandle, TransferFailure::kPeerUnreachable, 9, /*is_mount_missing=*/true},
      TransferRejection{kHandle},
      TransferAbort{TransferId{7}, TransferFailure::kSourceChanged},
      AbortConfirmation{TransferId{7}},
      AbortConfirmation{TransferId{7}, digest},
      RecordQuery{std::vector(kMaxQueriedIdCount, TransferId{7})},
      RecordReply{2, {{TransferId{7}, TransferId{8}}}},
      SenderPause{16'000},
      OfferPart{1, 3, {.handle = kHandle, .name = std::string(kNamePartSize, 'x')}}};
  for (const TransferMessage& message : messages) {
    Bytes bytes = encode_message(message);
    EXPECT_TRUE(decode_transfer_message(bytes) == message) << message.index();
    EXPECT_FALSE(decode_transfer_message(ByteView(bytes).first(bytes.size() - 1)));
    bytes.push_back(1);
    EXPECT_FALSE(decode_transfer_message(bytes));
  }
}

TEST(TransferMessagesTest, MatchesDocumentedEncoding) {
  EXPECT_EQ(encode_message(PacketAcknowledgement{PacketSpace{2}, 0x01020304, 5, {{8, 10}, {1, 5}}}),
            (Bytes{0, 2, 1, 2, 3, 4, 5, 10, 2, 3, 4}));
}

TEST(TransferMessagesTest, RejectsRangeBelowZeroAndUnknownType) {
  EXPECT_FALSE(decode_transfer_message(Bytes{0, 2, 1, 2, 3, 4, 5, 10, 11}));
  EXPECT_FALSE(decode_transfer_message(Bytes{0, 2, 1, 2, 3, 4, 5, 10, 2, 9, 1}));
  EXPECT_FALSE(decode_transfer_message(Bytes{11}));
  EXPECT_FALSE(decode_file_segment(Bytes{kMaxLinkCount, 1, 0}));
}

TEST(AcknowledgementTrackerTest, MergesReorderedPackets) {
  AcknowledgementTracker tracker;
  for (const std::uint64_t number : {1, 2, 5, 3, 8, 7}) tracker.record_packet(number, {});
  EXPECT_THAT(tracker.take_acknowledgement(PacketSpace::kFirstFile, {}).ranges,
              testing::ElementsAre(IntegerRange{7, 9}, IntegerRange{5, 6}, IntegerRange{1, 4}));
  EXPECT_EQ(tracker.get_next_timeout(), kNever);
}

TEST(ReceiveBufferTest, ReassemblesOverlappingSegmentsInAnyOrder) {
  constexpr std::uint64_t kStart = 60'001;
  constexpr std::uint64_t kEnd = 260'000;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SeededRandom random(seed);
    ReceiveBuffer buffer(kStart);
    SparseContent output(seed, kStart);
    while (output.get_size() < kEnd) {
      const std::uint64_t offset = random() % kEnd;
      Bytes data(std::min(random() % 3000, kEnd - offset));
      generate_synthetic_content(seed, offset, data);
      ASSERT_TRUE(buffer.insert(offset, data));
      for (const SharedBytes& part : buffer.take_contiguous()) {
        output.write(output.get_size(), part.view);
      }
    }
    EXPECT_EQ(output.get_matching_size(seed), kEnd);
  }
}

TEST(SparseContentTest, MatchesPlainBytes) {
  SeededRandom random(1);
  SparseContent content;
  Bytes expected;
  Bytes synthetic(400);
  generate_synthetic_content(9, 0, synthetic);
  for (int step = 0; step < 20'000; ++step) {
    if (random() % 4 == 0) {
      expected.resize(random() % 200);
      content.resize(expected.size());
    } else {
      const std::size_t offset = random() % 2 == 0 ? 0 : random() % 200;
      Bytes data(1 + random() % 100);
      generate_synthetic_content(random() % 8 == 0 ? random() : 9, offset, data);
      content.write(offset, data);
      expected.resize(std::max(expected.size(), offset + data.size()));
      std::ranges::copy(data, &expected[offset]);
    }
    Bytes actual(content.get_size());
    content.read(0, actual);
    ASSERT_EQ(actual, expected);
    ASSERT_EQ(content.get_matching_size(9),
              std::ranges::mismatch(expected, synthetic).in1 - expected.begin());
  }
}

}  // namespace
}  // namespace roamlink::test

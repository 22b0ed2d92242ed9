#include "unix_socket_queue.h"

#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>

#include <array>
#include <memory>

namespace roamlink {
namespace {

struct AttributeQuery {
  std::uint16_t type = 0;
  std::optional<std::uint32_t> value;  ///< The attribute's first 32 bits.
};

int handle_attribute(const nlattr* attribute, void* context) {
  auto& query = *static_cast<AttributeQuery*>(context);
  if (mnl_attr_get_type(attribute) == query.type) {
    query.value = mnl_attr_get_u32(attribute);
  }
  return MNL_CB_OK;
}

int handle_reply(const nlmsghdr* reply, void* context) {
  const auto& header = *static_cast<const unix_diag_msg*>(mnl_nlmsg_get_payload(reply));
  // The queue size of a datagram socket is that of its first datagram.
  return header.udiag_type == SOCK_DGRAM
             ? MNL_CB_STOP
             : mnl_attr_parse(reply, sizeof(header), handle_attribute, context);
}

std::optional<std::uint32_t> query_attribute(std::uint32_t inode, std::uint32_t show_flag,
                                             std::uint16_t type) {
  const std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket(
      mnl_socket_open2(NETLINK_SOCK_DIAG, SOCK_CLOEXEC | SOCK_NONBLOCK), mnl_socket_close);
  alignas(nlmsghdr) std::array<char, 512> buffer{};
  nlmsghdr* const request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request->nlmsg_flags = NLM_F_REQUEST;
  *static_cast<unix_diag_req*>(mnl_nlmsg_put_extra_header(request, sizeof(unix_diag_req))) = {
      .sdiag_family = AF_UNIX,
      .udiag_ino = inode,
      .udiag_show = show_flag,
      .udiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  if (!socket || mnl_socket_sendto(socket.get(), request, request->nlmsg_len) < 0) {
    return std::nullopt;
  }
  AttributeQuery query{.type = type};
  if (const ssize_t size = mnl_socket_recvfrom(socket.get(), buffer.data(), buffer.size());
      size > 0) {
    mnl_cb_run(buffer.data(), static_cast<std::size_t>(size), 0, 0, handle_reply, &query);
  }
  return query.value;
}

}  // namespace

std::optional<std::uint32_t> query_peer_queue_size(std::uint32_t inode) {
  // A peer that is closed, or not yet accepted, has the inode 0.
  const std::uint32_t peer_inode =
      query_attribute(inode, UDIAG_SHOW_PEER, UNIX_DIAG_PEER).value_or(0);
  return peer_inode == 0 ? std::nullopt
                         : query_attribute(peer_inode, UDIAG_SHOW_RQLEN, UNIX_DIAG_RQLEN);
}

}  // namespace roamlink

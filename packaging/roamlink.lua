-- A Wireshark dissector for the cleartext headers of Roamlink datagrams. See docs/monitoring.md.

local protocol = Proto("roamlink", "Roamlink")

local TYPE_NAMES = {
  [0x40] = "Initiation", [0x41] = "Response", [0x42] = "Stateless reset",
  [0x43] = "Addressed packet", [0x44] = "MTU probe",
  [0x48] = "Beacon", [0x49] = "Pool map request", [0x4a] = "Pool map response",
  [0x4b] = "Gateway hello", [0x4c] = "Gateway hello reply", [0x4d] = "Gateway packet",
  [0x50] = "Pool handshake request", [0x51] = "Pool handshake reply", [0x52] = "Cookie",
  [0x53] = "Retry after", [0x54] = "Registry request", [0x55] = "Urgent registry request",
  [0x56] = "Registry reply", [0x60] = "Replication",
  [0x68] = "Bind request", [0x69] = "Bind response", [0x6a] = "Proof request",
  [0x6b] = "Fan-out request", [0x6c] = "Certificate request", [0x6d] = "Certificate response",
  [0x6e] = "Gateway envelope", [0x70] = "Forward to a binding", [0x78] = "Forward to a device",
}
local CLASS_NAMES = {
  [0] = "voice", [1] = "feedback", [2] = "check", [3] = "handshake", [4] = "registration",
  [5] = "file", [6] = "voice after a recent proof", [7] = "file after a recent proof",
}
local FIRST_TYPE, FIRST_FORWARD_TYPE, FIRST_PACKET_TYPE = 0x40, 0x70, 0x80
local RELAY_TAG_SIZE = 5

local fields = {
  type = ProtoField.uint8("roamlink.type", "Type", base.HEX, TYPE_NAMES),
  class = ProtoField.uint8("roamlink.class", "Class", base.DEC, CLASS_NAMES, 0x07),
  media = ProtoField.bool("roamlink.media", "Media", 8, nil, 0x40),
  shared = ProtoField.bool("roamlink.shared", "Shared with other listeners", 8, nil, 0x10),
  key_phase = ProtoField.uint8("roamlink.key_phase", "Key phase", base.DEC, nil, 0x20),
  space = ProtoField.uint8("roamlink.space", "Packet space", base.DEC, nil, 0x0f),
  connection = ProtoField.uint32("roamlink.connection", "Connection id", base.HEX),
  number = ProtoField.uint32("roamlink.number", "Packet number (low bits)"),
  binding = ProtoField.bytes("roamlink.binding", "Binding id"),
  link = ProtoField.uint8("roamlink.link", "Link id", base.DEC, nil, 0x0f),
  device = ProtoField.bytes("roamlink.device", "Device id"),
  serial = ProtoField.uint32("roamlink.serial", "Sender's serial"),
  server = ProtoField.uint16("roamlink.server", "Server id"),
  channel = ProtoField.uint16("roamlink.channel", "Gateway channel"),
}
protocol.fields = fields

-- The leading fields of each type, with their sizes. With `trailer_size`, another datagram follows.
local BINDING, DEVICE, SERIAL = {fields.binding, 6}, {fields.device, 8}, {fields.serial, 4}
local LINK = {fields.link, 1}
local REGISTRY_REQUEST = {{fields.server, 2}, SERIAL, DEVICE}
local LAYOUTS = {
  [0x41] = {{fields.connection, 4}},
  [0x42] = {{fields.connection, 4}},
  [0x43] = {DEVICE, trailer_size = 0},
  [0x54] = REGISTRY_REQUEST,
  [0x55] = REGISTRY_REQUEST,
  [0x68] = {DEVICE, LINK, SERIAL}, [0x69] = {LINK}, [0x6a] = {LINK},
  [0x6c] = {DEVICE, SERIAL},
  [0x6e] = {{fields.channel, 2}, trailer_size = 0},
  [0x70] = {BINDING, SERIAL, trailer_size = RELAY_TAG_SIZE},
  [0x78] = {DEVICE, SERIAL, trailer_size = RELAY_TAG_SIZE},
}

local function dissect_packet(datagram, tree)
  local flags = datagram:range(0, 1)
  local space = flags:bitfield(4, 4)
  local number = datagram:range(5, space == 0 and 2 or 4)
  tree:add(fields.media, flags)
  tree:add(fields.key_phase, flags)
  tree:add(fields.shared, flags)
  tree:add(fields.space, flags)
  tree:add(fields.connection, datagram:range(1, 4))
  tree:add(fields.number, number)
  local realtime_name = flags:bitfield(1, 1) == 1 and "Frames" or "Check or feedback"
  local name = ({[0] = realtime_name, [1] = "Transfer control"})[space] or "File bytes"
  return name .. " #" .. number:uint()
end

-- Adds the fields of `datagram` to `tree`, and returns its summary.
local function dissect_datagram(datagram, tree)
  local first_byte = datagram:range(0, 1)
  local message_type = first_byte:uint()
  if message_type >= FIRST_PACKET_TYPE then return dissect_packet(datagram, tree) end
  if message_type >= FIRST_FORWARD_TYPE then
    tree:add(fields.class, first_byte)
    message_type = message_type - message_type % 8
  end
  tree:add(fields.type, first_byte, message_type)
  local layout, offset = LAYOUTS[message_type] or {}, 1
  for _, field in ipairs(layout) do
    tree:add(field[1], datagram:range(offset, field[2]))
    offset = offset + field[2]
  end
  local name = TYPE_NAMES[message_type] or "Unknown"
  if not layout.trailer_size then return name end
  local inner = datagram:range(offset, datagram:len() - offset - layout.trailer_size)
  return name .. ": " .. dissect_datagram(inner, tree:add(protocol, inner))
end

function protocol.dissector(buffer, packet, tree)
  if buffer:range(0, 1):uint() < FIRST_TYPE then
    return Dissector.get("stun-udp"):call(buffer, packet, tree)
  end
  packet.cols.protocol = "Roamlink"
  packet.cols.info = dissect_datagram(buffer:range(), tree:add(protocol, buffer:range()))
end

DissectorTable.get("udp.port"):add_for_decode_as(protocol)

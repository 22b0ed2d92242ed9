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
  [0x6f] = "Report", [0x7e] = "Short flow packet", [0x7f] = "Long flow packet",
}
local CLASS_NAMES = {
  [0] = "voice", [1] = "feedback", [2] = "check", [3] = "handshake", [4] = "registration",
  [5] = "file", [6] = "voice after a recent proof", [7] = "file after a recent proof",
}
local FIRST_TYPE, FIRST_FORWARD_TYPE, FIRST_PACKET_TYPE = 0x40, 0x70, 0x80
local BIND_RESPONSE, REPORT, SHORT_FLOW_PACKET, LONG_FLOW_PACKET = 0x69, 0x6f, 0x7e, 0x7f
local RELAY_TAG_SIZE, HOP_TRAILER_SIZE, HANDOVER_SIZE = 5, 6, 4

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
  call_bits = ProtoField.uint8("roamlink.call_bits", "Call number (low bits)", base.DEC, nil, 0x07),
  hop = ProtoField.uint16("roamlink.hop", "Hop id"),
  flow = ProtoField.uint16("roamlink.flow", "Flow id"),
  requests_report = ProtoField.bool("roamlink.requests_report", "Requests a report", 8, nil, 0x80),
  interval = ProtoField.uint8("roamlink.interval", "Interval (20 ms)", base.DEC, nil, 0x70),
  hop_time = ProtoField.uint16("roamlink.hop_time", "Hop time (250 us)"),
  echo = ProtoField.uint16("roamlink.echo", "Echoed hop time (250 us)"),
  level = ProtoField.float("roamlink.level", "Listener's level"),
  queue_delay = ProtoField.uint8("roamlink.queue_delay", "Listener's queue delay (ms)"),
  base_delay = ProtoField.uint8("roamlink.base_delay", "Listener's base delay (ms)"),
  overdue = ProtoField.bool("roamlink.overdue", "A packet is overdue", 8, nil, 0x01),
  undeliverable = ProtoField.bool("roamlink.undeliverable", "Undeliverable", 8, nil, 0x20),
  suspended_links = ProtoField.uint16("roamlink.suspended_links", "Suspended links", base.HEX),
}
protocol.fields = fields

-- The leading fields of each type, with their sizes. With `tag_size`, another datagram follows.
local BINDING, DEVICE, SERIAL = {fields.binding, 6}, {fields.device, 8}, {fields.serial, 4}
local LINK = {fields.link, 1}
local REGISTRY_REQUEST = {{fields.server, 2}, SERIAL, DEVICE}
local LAYOUTS = {
  [0x41] = {{fields.connection, 4}},
  [0x42] = {{fields.connection, 4}},
  [0x43] = {DEVICE, tag_size = 0},
  [0x54] = REGISTRY_REQUEST,
  [0x55] = REGISTRY_REQUEST,
  [0x68] = {DEVICE, LINK, SERIAL}, [0x69] = {LINK}, [0x6a] = {LINK},
  [0x6c] = {DEVICE, SERIAL},
  [0x6e] = {{fields.channel, 2}, tag_size = 0},
  [0x70] = {BINDING, SERIAL, tag_size = RELAY_TAG_SIZE},
  [0x78] = {DEVICE, SERIAL, tag_size = RELAY_TAG_SIZE},
}

-- By source and destination: the number of the first bind response that lists the hop feature.
-- From then on, the relay's packets end with a trailer.
local hop_start_numbers = {}
function protocol.init() hop_start_numbers = {} end

local function get_direction(packet)
  local source = tostring(packet.src) .. ":" .. packet.src_port
  return source .. " " .. tostring(packet.dst) .. ":" .. packet.dst_port
end

local function record_features(response, packet)
  local direction = get_direction(packet)
  local has_features = response:range(1, 1):bitfield(2, 1) == 1
  if has_features and response:range(2, 1):bitfield(7, 1) == 1 then
    hop_start_numbers[direction] = hop_start_numbers[direction] or packet.number
  end
end

local function add_hop_fields(range, tree)
  tree:add(fields.requests_report, range:range(0, 1))
  tree:add(fields.interval, range:range(0, 1))
  tree:add(fields.hop_time, range:range(1, 2))
end

local function add_downlink_status(range, tree)
  tree:add(fields.level, range:range(0, 1), (range:range(0, 1):uint() - 50) / 200)
  tree:add(fields.queue_delay, range:range(1, 1))
  tree:add(fields.base_delay, range:range(2, 1))
end

local function dissect_packet(datagram, tree, packet)
  local flags = datagram:range(0, 1)
  local has_media = flags:bitfield(1, 1) == 1
  local is_frame_packet = has_media and flags:bitfield(3, 2) == 3
  local space = is_frame_packet and 0 or flags:bitfield(4, 4)
  local number = datagram:range(5, space == 0 and 2 or 4)
  tree:add(fields.media, flags)
  tree:add(fields.key_phase, flags)
  if is_frame_packet then
    tree:add(fields.call_bits, flags)
  else
    tree:add(fields.shared, flags)
    tree:add(fields.space, flags)
  end
  tree:add(fields.connection, datagram:range(1, 4))
  tree:add(fields.number, number)
  if packet.number > (hop_start_numbers[get_direction(packet)] or math.huge) then
    add_hop_fields(datagram:range(datagram:len() - HOP_TRAILER_SIZE), tree)
  end
  local realtime_name = has_media and "Frames" or "Check or feedback"
  local name = ({[0] = realtime_name, [1] = "Transfer control"})[space] or "File bytes"
  return name .. " #" .. number:uint()
end

local HOP_DISSECTORS = {}

HOP_DISSECTORS[SHORT_FLOW_PACKET] = function(datagram, tree)
  tree:add(fields.flow, datagram:range(2, 2))
  add_hop_fields(datagram:range(4), tree)
  tree:add(fields.call_bits, datagram:range(4, 1))
  tree:add(fields.number, datagram:range(7, 2))
  return "Short flow packet: Frames #" .. datagram:range(7, 2):uint()
end

HOP_DISSECTORS[LONG_FLOW_PACKET] = function(datagram, tree, packet)
  tree:add(fields.device, datagram:range(1, 8))
  tree:add(fields.serial, datagram:range(9, 4))
  tree:add(fields.hop, datagram:range(13, 2))
  tree:add(fields.class, datagram:range(15, 1))
  add_hop_fields(datagram:range(15), tree)
  local offset = 22
  if datagram:range(21, 1):bitfield(4, 1) == 1 then
    tree:add(fields.suspended_links, datagram:range(offset, 2))
    offset = offset + HANDOVER_SIZE
  end
  if datagram:range(21, 1):bitfield(3, 1) == 1 then
    tree:add(fields.binding, datagram:range(offset, 6))
    offset = offset + 6
  end
  local inner_size = datagram:len() - offset - RELAY_TAG_SIZE
  if inner_size == 0 then return "Probe" end
  local inner = datagram:range(offset, inner_size)
  return "Long flow packet: " .. dissect_packet(inner, tree:add(protocol, inner), packet)
end

HOP_DISSECTORS[REPORT] = function(datagram, tree, packet)
  if packet.dst_port == packet.match_uint then
    tree:add(fields.binding, datagram:range(1, 6))
    tree:add(fields.overdue, datagram:range(7, 1))
    tree:add(fields.echo, datagram:range(8, 2))
    add_downlink_status(datagram:range(11), tree)
    return "Link report"
  end
  local flags = datagram:range(1, 1)
  tree:add(fields.undeliverable, flags)
  tree:add(fields.hop, datagram:range(2, 2))
  tree:add(fields.echo, datagram:range(4, 2))
  tree:add(fields.hop_time, datagram:range(6, 2))
  if flags:bitfield(3, 1) == 1 then add_downlink_status(datagram:range(11), tree) end
  if flags:bitfield(7, 1) == 1 then tree:add(fields.flow, datagram:range(15, 2)) end
  return "Flow report"
end

-- Adds the fields of `datagram` to `tree`, and returns its summary.
local function dissect_datagram(datagram, tree, packet)
  local first_byte = datagram:range(0, 1)
  local message_type = first_byte:uint()
  if message_type >= FIRST_PACKET_TYPE then return dissect_packet(datagram, tree, packet) end
  if HOP_DISSECTORS[message_type] then
    tree:add(fields.type, first_byte)
    return HOP_DISSECTORS[message_type](datagram, tree, packet)
  end
  if message_type == BIND_RESPONSE then record_features(datagram, packet) end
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
  if not layout.tag_size then return name end
  local inner = datagram:range(offset, datagram:len() - offset - layout.tag_size)
  return name .. ": " .. dissect_datagram(inner, tree:add(protocol, inner), packet)
end

function protocol.dissector(buffer, packet, tree)
  if buffer:range(0, 1):uint() < FIRST_TYPE then
    return Dissector.get("stun-udp"):call(buffer, packet, tree)
  end
  packet.cols.protocol = "Roamlink"
  packet.cols.info = dissect_datagram(buffer:range(), tree:add(protocol, buffer:range()), packet)
end

DissectorTable.get("udp.port"):add_for_decode_as(protocol)

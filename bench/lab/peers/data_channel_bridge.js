// A UDP bridge over an unreliable libwebrtc data channel with default settings.
// Usage: node data_channel_bridge.js caller|callee STUN_ADDRESS LISTEN_PORT FORWARD_PORT
// Prints its description as an event, and reads the other end's from one line of stdin.
"use strict";
const { createSocket } = require("node:dgram");
const { once } = require("node:events");
const { createInterface } = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");
const { RTCPeerConnection } = require("@roamhq/wrtc");

const GATHERING_MS = 1000;
const [role, stunAddress, listenPort, forwardPort] = process.argv.slice(2);
const connection = new RTCPeerConnection({ iceServers: [{ urls: `stun:${stunAddress}:3478` }] });
const channel = connection.createDataChannel("voice", {
  negotiated: true,
  id: 0,
  ordered: false,
  maxRetransmits: 0,
});
const bridge = createSocket("udp4").bind(Number(listenPort), "127.0.0.1");

bridge.on("message", (frame) => channel.readyState === "open" && channel.send(frame));
channel.onmessage = ({ data }) => bridge.send(Buffer.from(data), Number(forwardPort), "127.0.0.1");
channel.onopen = () => console.log(JSON.stringify({ event: "connected" }));

async function writeDescription(description) {
  await connection.setLocalDescription(description);
  await sleep(GATHERING_MS);
  const { type, sdp } = connection.localDescription;
  console.log(JSON.stringify({ event: "description", text: JSON.stringify({ type, sdp }) }));
}

async function readDescription() {
  const [line] = await once(createInterface({ input: process.stdin }), "line");
  await connection.setRemoteDescription(JSON.parse(line));
}

async function connect() {
  if (role === "caller") {
    await writeDescription(await connection.createOffer());
    await readDescription();
  } else {
    await readDescription();
    await writeDescription(await connection.createAnswer());
  }
}

connect();

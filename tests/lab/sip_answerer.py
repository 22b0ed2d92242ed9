"""Usage: sip_answerer.py IP SIP_PORT RTP_PORT

The signaling of a SIP gateway: answers each INVITE with Opus, payload type 96, at IP:RTP_PORT.
"""

import json
import socket
import sys

COPIED_HEADERS = ("Via:", "From:", "To:", "Call-ID:", "CSeq:")

ip, sip_port, rtp_port = sys.argv[1:]
description = (
    f"v=0\r\no=- 1 1 IN IP4 {ip}\r\ns=-\r\nc=IN IP4 {ip}\r\nt=0 0\r\n"
    f"m=audio {rtp_port} RTP/AVP 96 101\r\na=rtpmap:96 opus/48000/2\r\n"
    "a=rtpmap:101 telephone-event/8000\r\na=rtcp-mux\r\n"
)
with socket.socket(type=socket.SOCK_DGRAM) as server:
    server.bind((ip, int(sip_port)))
    print(json.dumps({"event": "ready"}), flush=True)
    while True:
        request, client = server.recvfrom(65_535)
        lines = request.decode().split("\r\n")
        method = lines[0].partition(" ")[0]
        headers = [
            f"{line};tag=1" if line.startswith("To:") and method == "INVITE" else line
            for line in lines
            if line.startswith(COPIED_HEADERS)
        ]
        body = description if method == "INVITE" else ""
        headers += [f"Contact: <sip:gateway@{ip}:{sip_port}>", "Content-Type: application/sdp"]
        response = ["SIP/2.0 200 OK", *headers, f"Content-Length: {len(body)}", "", body]
        if method != "ACK":
            server.sendto("\r\n".join(response).encode(), client)
        print(json.dumps({"event": method}), flush=True)

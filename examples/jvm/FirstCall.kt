// Sends frames to bob until one comes back. Run examples/echo_device.py as bob.
import java.nio.ByteBuffer
import java.time.Duration
import roamlink.Call
import roamlink.Endpoint
import roamlink.EndpointOptions
import roamlink.Event

fun main() {
    Endpoint.open(EndpointOptions()).use { endpoint ->
        endpoint.openCall("bob").use { call ->
            val buffer = ByteBuffer.allocateDirect(Call.MAX_FRAME_SIZE)
            while (true) {
                when (val event = endpoint.waitEvent(Duration.ofMillis(20))) {
                    null -> call.sendFrame(Charsets.UTF_8.encode("hello"))
                    is Event.CallClosed -> error("the call ended: ${event.reason}")
                    is Event.FrameReady -> event.call.pollFrame(buffer)?.let { frame ->
                        println("bob sent ${frame.size} bytes")
                        return
                    }
                }
            }
        }
    }
}

"""A TCP proxy on loopback that cuts, delays, fragments, truncates and corrupts the connections between firms."""

import asyncio
import random
import threading

# All firms of the host share one address.
HOST_INDEX = -1


class Proxy:
    """Forwards peer connections. modes maps (source index, target index) to the fault of that direction."""

    def __init__(self, seed: int) -> None:
        self.modes: dict[tuple[int, int], str] = {}
        self.writers: dict[asyncio.StreamWriter, set[int]] = {}
        self.generator, self.loop = random.Random(seed), asyncio.new_event_loop()
        self.servers: list[asyncio.Server] = []
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_listener(self, listen_port: int, target_port: int, target: int) -> None:
        async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            octets = writer.get_extra_info("peername")[0].split(".")
            source = int(octets[3]) - 1 if octets[2] == "1" else HOST_INDEX
            try:
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            except OSError:
                return writer.close()
            self.writers[writer] = self.writers[target_writer] = {source, target}
            await asyncio.gather(
                self.copy_stream((source, target), reader, target_writer),
                self.copy_stream((target, source), target_reader, writer),
            )
            del self.writers[writer], self.writers[target_writer]

        self.servers.append(
            asyncio.run_coroutine_threadsafe(
                asyncio.start_server(serve_connection, "127.0.0.1", listen_port), self.loop
            ).result()
        )

    async def copy_stream(
        self, direction: tuple[int, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            while chunk := await reader.read(65536):
                await asyncio.sleep(self.generator.random() * (0.6 if self.modes.get(direction) == "delay" else 0.01))
                while (mode := self.modes.get(direction)) == "cut" and not writer.is_closing():
                    await asyncio.sleep(0.05)
                if writer.is_closing():
                    break
                offset = self.generator.randrange(len(chunk))
                if mode == "truncate" and self.generator.random() < 0.2:
                    writer.write(chunk[:offset])
                    break
                if mode == "corrupt" and self.generator.random() < 0.2:
                    chunk = (
                        chunk[:offset] + bytes([chunk[offset] ^ 1 << self.generator.randrange(8)]) + chunk[offset + 1 :]
                    )
                while self.modes.get(direction) == "fragment" and chunk and not writer.is_closing():
                    size = self.generator.choice([1, 2, 4, 5, 17, 200])
                    writer.write(chunk[:size])
                    chunk = chunk[size:]
                    await asyncio.sleep(0.002)
                writer.write(chunk)
        except OSError:
            pass
        writer.close()

    def reset_link(self, ends: set[int]) -> None:
        def abort_connections() -> None:
            for writer, other_ends in list(self.writers.items()):
                if other_ends == ends:
                    writer.transport.abort()

        self.loop.call_soon_threadsafe(abort_connections)

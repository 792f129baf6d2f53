"""A partner saves 330 valid payments that each name 100 invoices with numbers of 200 bytes. The other firm's next upload of its logs exceeds
the size limit of a segment, so each of its holders closes every connection to it, and its trade with those third firms suffers."""

import collections
import time

from core_support import create_nodes, list_numbers, wait_for_holders, wait_for_sync
from driver import Network, run_main


def run_scenario(options):
    with Network(4, options.base_port) as network:
        firm, partner = network.nodes[:2]
        create_nodes(network, 0, 1)
        network.open_trustlines([(0, 1), (0, 2), (0, 3), (2, 3)])
        wait_for_holders(firm, 3)
        trustline_id, numbers = (
            network.trustline_ids[0, 1],
            ["X" * (95 if options.control else 195) + f"-{index:04}" for index in range(100)],
        )
        batches = [[{"kind": "invoice", "number": number, "amount": "100.00"} for number in numbers]]
        batches += [
            [
                {"kind": "payment", "number": f"P-{batch}-{index}", "amount": "1.00", "invoices": numbers}
                for index in range(30)
            ]
            for batch in range(11)
        ]
        for items in batches:
            answer = partner.send_request(
                "POST",
                "/v1/documents/batch",
                {"items": [{"trustline_id": trustline_id, **item} for item in items]},
                120,
            )[1]
            assert all("state" in item for item in answer["items"]), answer["items"][0]
        assert wait_for_sync(network, 0, 1), "the payments were not saved within 90 s"
        # Without this request, the upload starts after five minutes.
        firm.send_request("POST", "/v1/recovery/store", None, 60)
        states = collections.Counter()
        for index in range(options.duration):
            states[network.post_document(0, 2, "invoice", f"A-{index}", 100)[1].get("state")] += 1
            time.sleep(1)
        disconnection_count = firm.read_log().count("exceed their size or rate limit")
        current_count = sum(holder["current"] for holder in firm.get_json("/v1/recovery")["holders"])
        print(f"expected: no disconnection, and {options.duration} invoices to a third firm are answered saved")
        print(
            f"got: {disconnection_count} disconnections, answers {dict(states)}, {len(list_numbers(network, 0, 2))} in the log, {current_count} current holders"
        )
        return disconnection_count > 0


run_main(run_scenario, control=0, duration=45)

"""With the source `bank`, an ERP reports a second payment of a standing order under the first one's reference, with another invoice
and value date. The node answers `saved` instead of `conflict`, stores nothing, and the paid invoice is set off."""

import datetime
import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, today = network.nodes[0], datetime.datetime.now(datetime.UTC).date()
        get_day = lambda offset: str(today + datetime.timedelta(days=offset))
        require_success(supplier.send_request("PUT", "/v1/source", {"source": "bank", "from": get_day(-12)}))
        for number in ("1", "2"):
            require_success(
                network.post_document(0, 1, "invoice", number, 50_000, issue_date=get_day(-10), due_date=get_day(40))
            )
        statement = f"Date,Amount,Counterparty,Description\n{get_day(-12)},-5.00,Bank,fee\n{get_day(-3)},-5.00,Bank,fee\n".encode()
        require_success(
            supplier.send_request(
                "POST", f"/v1/bank-statements?posted_through={get_day(-3)}&confirm_layout=true", statement
            )
        )
        clearable = network.get_trustline(0, 1)["receivables"]["clearable"]
        assert clearable == "1000.00", f"expected 1000.00 clearable, got {clearable}"
        post_payment = lambda number, invoice, offset: network.post_document(
            0, 1, "payment", number, 50_000, invoices=[invoice], value_date=get_day(offset)
        )
        require_success(post_payment("RENT", "1", -2))
        status, body = post_payment("RENT 2" if options.control else "RENT", "2", 0)
        log_message("second payment:", status, body)
        if status == 409:
            require_success(post_payment("RENT 2", "2", 0))
        require_success(network.post_document(1, 0, "invoice", "S-1", 100_000))
        time.sleep(2)
        return report_result(
            "0.00 of the paid invoices set off",
            f"{network.get_trustline(0, 1)['receivables']['set_off']} of the paid invoices set off",
        )


run_main(run_scenario, control=0)

"""A customer's ERP repeats an approval that was saved, after the customer has paid the invoice and imported its bank statement.
The repeat is a new document that ends the protection, and the paid invoice is set off."""

import datetime
import time

from clients_support import report_result, require_success
from driver import Network, log_message, run_main


def run_scenario(options):
    with Network(2, options.base_port) as network:
        network.create_nodes()
        network.open_trustlines([(0, 1)])
        supplier, customer = network.nodes
        today = datetime.datetime.now(datetime.UTC).date()
        issue_date, payment_date, yesterday = (
            str(today - datetime.timedelta(days=day_count)) for day_count in (12, 9, 1)
        )
        require_success(
            customer.send_request(
                "PUT", f"/v1/trustlines/{network.trustline_ids[1, 0]}/limits", {"daily_approval_limit": "500"}
            )
        )
        require_success(network.post_document(0, 1, "invoice", "INV-2016", 1_000, issue_date=issue_date))
        require_success(network.post_document(0, 1, "invoice", "INV-2017", 100_000, issue_date=issue_date))
        assert network.wait_until_synced(20)
        log_message("approval:", require_success(network.post_document(1, 0, "approval", "INV-2017")))
        statement = f"Date,Amount,Counterparty,Description\n{payment_date},-1000.00,f0,Invoice INV-2017\n".encode()
        require_success(customer.send_request("POST", "/v1/bank-statements?confirm_layout=true", statement))
        # The supplier's books lack that money, so only the customer's report keeps the invoice out of set-offs.
        require_success(supplier.send_request("PUT", "/v1/posted-through", {"day": yesterday}))
        assert network.wait_until_synced(20)
        read_clearable = lambda: network.get_trustline(1, 0)["payables"]["clearable"]
        assert read_clearable() == "10.00", f"expected 10.00 clearable after the debit, got {read_clearable()}"
        if not options.control:
            log_message(
                "repeated approval:",
                network.post_document(1, 0, "approval", "INV-2017"),
                "clearable:",
                read_clearable(),
            )
        require_success(network.post_document(1, 0, "invoice", "S-1", 200_000))
        time.sleep(2)
        invoice = next(
            item for item in supplier.list_items("/v1/invoices?direction=receivable") if item["number"] == "INV-2017"
        )
        return report_result(
            "remainder of invoice INV-2017: 1000.00", f"remainder of invoice INV-2017: {invoice['remainder']}"
        )


run_main(run_scenario, control=0)

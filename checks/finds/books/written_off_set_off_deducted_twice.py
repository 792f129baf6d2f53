"""A customer is written off with a provisional amount, which the supplier exports, books and attests. When the customer returns, the cut-off
deducts that set-off again from other invoices. The control keeps the customer online."""

import time

import driver
from books_support import Circle, compare_results, pass_on_refusal
from driver import wait_until


def run_scenario(options):
    with Circle(
        ["Mill", "Bakery", "Farm"], [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")], options.base_port
    ) as circle:
        mill, bakery, farm = circle.firms
        rows = [(bakery, "INV-101", -12, 30, 600, 600), (bakery, "INV-102", -10, 40, 4000, 4000)]
        mill.import_complete_export(rows, -1)
        bakery.post_document(farm, "invoice", "BAK-1", 600)
        farm.post_document(mill, "invoice", "FARM-1", 600)
        assert wait_until(lambda: mill.get_balance(bakery) == "4000.00" and mill.get_balance(farm) == "0.00", 60), (
            "the loop was not lifted"
        )
        circle.wait_until_idle()
        if not options.control:
            bakery.node.stop_process()
        circle.advance_to_day(2)
        if not options.control:
            mill.call_api("PUT", f"/v1/trustlines/{mill.get_trustline_id(bakery)}/write-off", {"note": "no answer"})
        circle.advance_to_day(3)
        exported_rows, number = mill.export_set_offs(0, 2)
        print("booked export:", [(row["Label"], row["Amount"]) for row in exported_rows])
        assert ("INV-101", "600.00") in [(row["Label"], row["Amount"]) for row in exported_rows], (
            "the export lacks the set-off"
        )
        with pass_on_refusal():
            print("concerns:", mill.import_complete_export(rows[1:], 2, number)["summary"]["concerns"])
        if not options.control:
            bakery.node.start_process()
        circle.wait_until_idle()
        time.sleep(2)
        print("open invoices:", mill.list_open_invoices(bakery))
        balances = [mill.get_balance(bakery)]
        # The books show the same rows before and after they get the real set-off with the reversal.
        if not options.control:
            mill.call_api("DELETE", f"/v1/trustlines/{mill.get_trustline_id(bakery)}/write-off")
        circle.advance_to_day(5)
        for day, export_number in (3, number), (4, mill.export_set_offs(3, 4)[1]):
            mill.import_complete_export(rows[1:], day, export_number)
            circle.wait_until_idle()
            balances.append(mill.get_balance(bakery))
        return compare_results(("balances", ["4000.00"] * 3, balances))


driver.run_main(run_scenario, control=0)

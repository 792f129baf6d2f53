"""With the source typed, a customer's overpayment is refunded by transfer, imported, and recorded as returned. The credit stays clearable beside the
excluded return invoice, so a loop sets it off. The control has no overpayment and no refund."""

import driver
from books_support import Circle, compare_results
from driver import wait_until


def run_scenario(options):
    names = ["Mill", "Bakery", "Farm"]
    with Circle(names, [("Mill", "Bakery"), ("Bakery", "Farm"), ("Farm", "Mill")], options.base_port) as circle:
        mill, bakery, farm = circle.firms
        circle.set_clearing(False)
        mill.post_document(bakery, "invoice", "INV-101", 1000)
        mill.post_document(bakery, "payment", "TX-1", 1000 if options.control else 1200, invoices=["INV-101"])
        if not options.control:
            mill.import_bank_rows([(0, "Bakery", "Refund of overpayment", -200)])
            (transfer,) = mill.list_transfers()
            mill.resolve_transfer(transfer, "returned")
        # The only debt of the mill to the bakery is disputed, so no loop may cancel any of it.
        bakery.call_api("PUT", f"/v1/trustlines/{bakery.get_trustline_id(mill)}/set-off", {"delay_hours": 1})
        bakery.post_document(mill, "invoice", "BAK-7", 500)
        mill.post_document(bakery, "dispute", "D-1", 500, invoices=["BAK-7"], direction="payable")
        farm.post_document(bakery, "invoice", "FARM-1", 500)
        mill.post_document(farm, "invoice", "INV-102", 500)
        circle.set_clearing(True)
        wait_until(lambda: mill.get_trustline(bakery)["provisional"] != "0.00", 20)
        circle.advance_to_day(1)
        rows, _ = bakery.export_set_offs(0, 1, allow_provisional=True)
        print("export of the bakery:", rows)
        return compare_results(
            (
                "set-offs between the mill and the bakery",
                [],
                [row["Amount"] for row in rows if row["Partner"] == "Mill"],
            )
        )


driver.run_main(run_scenario, control=0)

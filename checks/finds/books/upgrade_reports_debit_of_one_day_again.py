# Not in CI: it needs release 0.5.0 as $SINBROOK_OLD
"""Release 3634e900 (SINBROOK_OLD) reports two debits of one day, whose payee is not the supplier. After the upgrade, the same file reports
the second one again. The control uses the new program from the start."""

import os

import driver
from books_support import Circle, compare_results


def run_scenario(options):
    driver.BINARY = os.environ["SINBROOK" if options.control else "SINBROOK_OLD"]
    with Circle(["Mill", "Corner Bakery"], [("Mill", "Corner Bakery")], options.base_port) as circle:
        mill, bakery = circle.firms
        bakery.post_document(mill, "invoice", "B-1", 1000)
        rows = [(-1, "Factor plc", "B-1", -100), (-1, "Factor plc", "B-1", -50)]
        mill.import_bank_rows(rows)
        for node in circle.nodes:
            node.stop_process()
            node.binary = os.environ["SINBROOK"]
            node.start_process()
        circle.wait_until_idle()
        mill.import_bank_rows(rows)
        print("transfers:", [(item["id"], item["amount"]) for item in mill.list_transfers("all")])
        return compare_results(("reported as paid", "150.00", mill.get_trustline(bakery)["payables"]["pending_credit"]))


driver.run_main(run_scenario, control=0)

"""A complete export has a new invoice of 1,000 with 600 open. Its node is killed while the import waits for another customer, which is
paused. The invoice is saved at its total, without the statement, and the customer's run pays 1,000. The control has no kill."""

import contextlib
import re
import signal
import threading

import driver
from books_support import Circle, RequestError, compare_results


def run_scenario(options):
    with Circle(["Mill", "Bakery", "Cafe"], [("Mill", "Bakery"), ("Mill", "Cafe")], options.base_port) as circle:
        mill, bakery, cafe = circle.firms
        for command in (
            ["bank-details", "--iban", "DE89370400440532013000"],
            ["approve-account", "Mill", "--iban", "DE02120300000000202051", "--yes"],
        ):
            assert bakery.node.run_command(*command).returncode == 0
        mill.import_complete_export([(cafe, "INV-0", -20, 30, 50, 50)], -8)

        def import_export():
            with contextlib.suppress(RequestError):
                rows = [(cafe, "INV-0", -20, 30, 50, 50), (cafe, "INV-2", -5, 30, 70, 70)]
                mill.import_complete_export(rows + [(bakery, "INV-1", -5, 30, 1000, 600)], -1)

        cafe.node.set_paused(True)
        thread = threading.Thread(target=import_export)
        thread.start()
        assert driver.wait_until(lambda: bakery.get_balance(mill) != "0.00", 20, 0.02)
        if not options.control:
            mill.node.stop_process(signal.SIGKILL)
            mill.node.start_process()
        thread.join()
        cafe.node.set_paused(False)
        circle.wait_until_idle()
        output = bakery.node.run_command("payment-run", "--due-by", circle.format_date(30), "--dry-run").stdout
        print(output)
        return compare_results(("the run pays", "600.00", re.search(r"would pay ([\d.]+\d)", output)[1]))


driver.run_main(run_scenario, control=0)

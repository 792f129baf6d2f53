"""While Mill is off, Bakery announces 400.00 of an invoice of 500.00, and then disputes the rest. Mill has queued a credit note for
another invoice. On the reconnection the dispute passes the announcement and takes all 500.00, and the announcement is refused.
Once the dispute is released, a payment run pays the 400.00 again. The control has no credit note."""

import driver
from payrun_support import Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery"], [(0, 1)]) as firms:
        mill, bakery = firms.nodes
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "500", "--due-date", firms.get_day())
        firms.run_command(mill, "invoice", "Bakery", "INV-2", "300", "--due-date", firms.get_day(30))
        firms.wait_until_idle()
        mill.stop_process()
        firms.run_command(bakery, "announce-payment", "Mill", "PAY-1", "--invoice", "INV-1", "--amount", "400")
        firms.run_command(bakery, "dispute", "Mill", "DISPUTE-1", "--invoice", "INV-1")
        bakery.stop_process(), mill.start_process()
        if not options.control:
            firms.run_command(mill, "credit-note", "Bakery", "CN-1", "50", "--invoice", "INV-2")
        bakery.start_process(), firms.wait_until_idle()
        holds = {item["number"]: item["amount"] for item in bakery.list_items("/v1/holds")}
        print(firms.run_command(bakery, "refusals").stdout)
        firms.run_command(bakery, "release", "Mill", "DISPUTE-1")
        transfers = [row["amount"] for row in firms.make_payment_run(bakery)[0]]
        expected = ({"DISPUTE-1": "100.00", "PAY-1": "400.00"}, ["100.00"])
        return report_result("the holds, and the transfers after the release", expected, (holds, transfers))


driver.run_main(run_scenario, control=0)

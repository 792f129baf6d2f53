"""Mill has queued a dispute of its own bill from Bakery, and restarts while its two other partners are off. Bakery is connected again,
but its run omits Mill's due invoice, and its announcement stays queued, until those third firms return. The control has no restart."""

import time

import driver
from payrun_support import Firms, report_result


def run_scenario(options):
    with Firms(options.base_port, ["Mill", "Bakery", "Farm", "Cafe"], [(0, 1), (0, 2), (0, 3)]) as firms:
        mill, bakery, farm, cafe = firms.nodes
        firms.run_command(mill, "set-off", "Bakery", "--delay-hours", "720")
        firms.run_command(mill, "invoice", "Bakery", "INV-1", "500", "--due-date", firms.get_day())
        firms.run_command(mill, "invoice", "Bakery", "INV-2", "300", "--due-date", firms.get_day(30))
        firms.run_command(bakery, "invoice", "Mill", "BREAD-1", "20")
        # The holders store Mill's record.
        time.sleep(3), firms.wait_until_idle()
        bakery.stop_process()
        firms.run_command(mill, "dispute", "Bakery", "DISPUTE-1", "--invoice", "BREAD-1")
        time.sleep(2), farm.stop_process(), cafe.stop_process()
        if not options.control:
            mill.stop_process(), mill.start_process()
        bakery.start_process()
        assert driver.wait_until(lambda: firms.get_trustline(1, 0)["synced"], 60), "no connection within 60 s"
        time.sleep(15)
        transfers, result = firms.make_payment_run(bakery)
        state = firms.post_document(1, 0, "announcement", "PAY-2", 30000, invoices=["INV-2"])[1]["state"]
        print(result.stdout, firms.run_command(mill, "outbox").stdout, firms.run_command(bakery, "outbox").stdout)
        print(firms.run_command(bakery, "attention").stdout)
        got = ([row["amount"] for row in transfers], state)
        return report_result("the run's transfers, and the announcement's state", (["500.00"], "saved"), got)


driver.run_main(run_scenario, control=0)

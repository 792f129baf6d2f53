"""With the source bank, a supplier enters a payment of 980.00 under the reference 417, and then a credit note 417 of 20.00 for the discount.
The credit note ends the pending payment, so the paid 980.00 are set off."""

import datetime
import os
import time

from core_support import create_nodes, run_cli
from driver import Network, run_main


def run_scenario(options):
    today = datetime.datetime.now(datetime.UTC).date()
    get_day = lambda offset: str(today + datetime.timedelta(offset))
    with Network(2, options.base_port) as network:
        supplier, customer = network.nodes
        create_nodes(network)
        network.open_trustlines([(0, 1)], 500000)
        run_cli(supplier, "source", "bank", "--from", get_day(-10))
        run_cli(supplier, "invoice", "f1", "417", "1000.00", "--issue-date", get_day(-9), "--due-date", get_day(21))
        path = os.path.join(network.directory, "statement.csv")
        with open(path, "w") as file:
            file.write(
                f"booking_date,counterparty,reference,amount\n{get_day(-10)},Landlord,Rent,-500.00\n{get_day(-1)},Bank,Fees,-5.00\n"
            )
        run_cli(supplier, "bank-statement", path, "--posted-through", get_day(-1), "--yes")
        assert network.get_trustline(0, 1)["receivables"]["clearable"] == "1000.00", network.get_trustline(0, 1)[
            "receivables"
        ]
        run_cli(supplier, "confirm-payment", "f1", "417", "--unannounced", "--amount", "980.00", "--invoice", "417")
        run_cli(supplier, "credit-note", "f1", "CN-12" if options.control else "417", "20.00", "--invoice", "417")
        run_cli(customer, "invoice", "f0", "B-1", "1000.00")
        time.sleep(3)
        account = network.get_trustline(0, 1)["receivables"]
        print("expected: pending_credit 980.00, set_off 0.00")
        print(f"got: pending_credit {account['pending_credit']}, set_off {account['set_off']}")
        return account["set_off"] != "0.00"


run_main(run_scenario, control=0)

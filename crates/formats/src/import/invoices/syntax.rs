//! Where the syntaxes of EN 16931 keep each business term.

use crate::import::field::Layout;

/// A party has no more names and identifiers that matter. It bounds the comparison of two parties.
pub(super) const MAX_PARTY_NAME_COUNT: usize = 32;

/// Paths of local names. Of several, the first that has text wins.
pub(super) struct Syntax {
    pub layout: Layout,
    pub roots: &'static [(&'static str, &'static str)],
    /// The element to which the next five are relative.
    pub header: &'static str,
    pub number: &'static str,
    pub type_code: &'static [&'static str],
    pub issue_date: &'static str,
    /// In UBL, a note starts with its subject code, as in `#ACC#`.
    pub note_subject: &'static [&'static str],
    pub note: &'static str,
    pub test_indicator: &'static [&'static str],
    /// The business process, relative to the root.
    pub process: &'static str,
    /// The element to which `buyer` and `seller` are relative.
    pub agreement: &'static str,
    pub buyer: &'static str,
    pub seller: &'static str,
    /// Relative to a party: its names, then its identifiers.
    pub party_names: &'static [&'static str],
    /// The seller's code for the buyer, relative to `agreement`.
    pub account_code: &'static [&'static str],
    /// The element to which the rest is relative.
    pub settlement: &'static str,
    pub payee: &'static str,
    /// The name of the bank account that is to be paid.
    pub account_name: &'static str,
    pub currency: &'static str,
    pub due_date: &'static [&'static str],
    pub payment_means: &'static str,
    /// The free text about the payment.
    pub payment_notes: &'static [&'static str],
    /// The reference of a direct debit mandate.
    pub mandate: &'static str,
    /// The number of the card that pays.
    pub card: &'static str,
    /// The amount of each payment that precedes the invoice.
    pub advance_payment: &'static str,
    /// The amounts of tax that the buyer withholds.
    pub withheld_tax: &'static [&'static str],
    /// The tax of one category, and relative to it the category's code and the amount.
    pub tax_subtotal: [&'static str; 3],
    pub preceding_invoice: &'static str,
    /// The element to which the amounts are relative.
    pub totals: &'static str,
    pub total_amount: &'static str,
    pub prepaid_amount: &'static str,
    pub rounding_amount: &'static str,
    pub payable_amount: &'static str,
}

pub(super) const SYNTAXES: [Syntax; 3] = [UBL, CII, ZUGFERD_1];

const UBL: Syntax = Syntax {
    layout: Layout::Ubl,
    roots: &[
        ("urn:oasis:names:specification:ubl:schema:xsd:Invoice-2", "Invoice"),
        ("urn:oasis:names:specification:ubl:schema:xsd:CreditNote-2", "CreditNote"),
    ],
    header: "",
    number: "ID",
    type_code: &["InvoiceTypeCode", "CreditNoteTypeCode"],
    issue_date: "IssueDate",
    note_subject: &["Note"],
    note: "Note",
    test_indicator: &[],
    process: "ProfileID",
    agreement: "",
    buyer: "AccountingCustomerParty/Party",
    seller: "AccountingSupplierParty/Party",
    party_names: &[
        "PartyLegalEntity/RegistrationName",
        "PartyName/Name",
        "PartyIdentification/ID",
        "EndpointID",
        "PartyTaxScheme/CompanyID",
        "PartyLegalEntity/CompanyID",
    ],
    account_code: &["AccountingCustomerParty/SupplierAssignedAccountID"],
    settlement: "",
    payee: "PayeeParty",
    account_name: "PaymentMeans/PayeeFinancialAccount/Name",
    currency: "DocumentCurrencyCode",
    due_date: &["DueDate", "PaymentMeans/PaymentDueDate"],
    payment_means: "PaymentMeans/PaymentMeansCode",
    payment_notes: &["PaymentTerms/Note", "PaymentMeans/InstructionNote"],
    withheld_tax: &["WithholdingTaxTotal/TaxAmount"],
    tax_subtotal: ["TaxTotal/TaxSubtotal", "TaxCategory/ID", "TaxAmount"],
    mandate: "PaymentMeans/PaymentMandate/ID",
    card: "PaymentMeans/CardAccount/PrimaryAccountNumberID",
    advance_payment: "PrepaidPayment/PaidAmount",
    preceding_invoice: "BillingReference/InvoiceDocumentReference/ID",
    totals: "LegalMonetaryTotal",
    total_amount: "TaxInclusiveAmount",
    prepaid_amount: "PrepaidAmount",
    rounding_amount: "PayableRoundingAmount",
    payable_amount: "PayableAmount",
};

const CII: Syntax = Syntax {
    layout: Layout::Cii,
    roots: &[("urn:un:unece:uncefact:data:standard:CrossIndustryInvoice:100", "CrossIndustryInvoice")],
    header: "ExchangedDocument",
    number: "ID",
    type_code: &["TypeCode"],
    issue_date: "IssueDateTime/DateTimeString",
    note_subject: &["IncludedNote/SubjectCode"],
    note: "IncludedNote/Content",
    test_indicator: &["ExchangedDocumentContext/TestIndicator/Indicator"],
    process: "ExchangedDocumentContext/BusinessProcessSpecifiedDocumentContextParameter/ID",
    agreement: "SupplyChainTradeTransaction/ApplicableHeaderTradeAgreement",
    buyer: "BuyerTradeParty",
    seller: "SellerTradeParty",
    party_names: &[
        "Name",
        "SpecifiedLegalOrganization/TradingBusinessName",
        "ID",
        "GlobalID",
        "URIUniversalCommunication/URIID",
        "SpecifiedTaxRegistration/ID",
        "SpecifiedLegalOrganization/ID",
    ],
    account_code: &[],
    settlement: "SupplyChainTradeTransaction/ApplicableHeaderTradeSettlement",
    payee: "PayeeTradeParty",
    account_name: "SpecifiedTradeSettlementPaymentMeans/PayeePartyCreditorFinancialAccount/AccountName",
    currency: "InvoiceCurrencyCode",
    due_date: &["SpecifiedTradePaymentTerms/DueDateDateTime/DateTimeString"],
    payment_means: "SpecifiedTradeSettlementPaymentMeans/TypeCode",
    payment_notes: &["SpecifiedTradePaymentTerms/Description", "SpecifiedTradeSettlementPaymentMeans/Information"],
    withheld_tax: &[],
    tax_subtotal: ["ApplicableTradeTax", "CategoryCode", "CalculatedAmount"],
    mandate: "SpecifiedTradePaymentTerms/DirectDebitMandateID",
    card: "SpecifiedTradeSettlementPaymentMeans/ApplicableTradeSettlementFinancialCard/ID",
    advance_payment: "SpecifiedAdvancePayment/PaidAmount",
    preceding_invoice: "InvoiceReferencedDocument/IssuerAssignedID",
    totals: "SpecifiedTradeSettlementHeaderMonetarySummation",
    total_amount: "GrandTotalAmount",
    prepaid_amount: "TotalPrepaidAmount",
    rounding_amount: "RoundingAmount",
    payable_amount: "DuePayableAmount",
};

/// The draft of CII that ZUGFeRD 1 uses.
const ZUGFERD_1: Syntax = Syntax {
    roots: &[("urn:ferd:CrossIndustryDocument:invoice:1p0", "CrossIndustryDocument")],
    header: "HeaderExchangedDocument",
    test_indicator: &["SpecifiedExchangedDocumentContext/TestIndicator/Indicator"],
    agreement: "SpecifiedSupplyChainTradeTransaction/ApplicableSupplyChainTradeAgreement",
    settlement: "SpecifiedSupplyChainTradeTransaction/ApplicableSupplyChainTradeSettlement",
    totals: "SpecifiedTradeSettlementMonetarySummation",
    ..CII
};

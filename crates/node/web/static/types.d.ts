// The fields of the API's responses that the page reads. `/v1/openapi.json` describes all of them.

export type Page<T> = { items: T[]; next_cursor: string | null; stale_trustline_count?: number };
export type Receipt = { state: "saved" | "queued" };
export type ErrorDetail = { code: string; message: string };
export type PeerReference = { trustline_id: string; peer_name: string };
export type Direction = "receivable" | "payable";

export type Status = {
  name: string;
  currency: string;
  clearing: boolean;
  trustline_count: number;
  connected_count: number;
  pending_count: number;
  receivable: string;
  payable: string;
};

export type TrustlineSide = {
  open: boolean;
  granted_limit: string;
  accepted_limit: string;
  daily_approval_limit: string | null;
  held: string;
};

export type Trustline = {
  id: string;
  peer_name: string;
  account_code: string | null;
  balance: string;
  cleared: string;
  receivable_limit: string;
  payable_limit: string;
  own: TrustlineSide;
  peer: TrustlineSide;
  entry_count: number;
  open: boolean;
  connected: boolean;
  synced: boolean;
};

export type Invoice = PeerReference & {
  direction: Direction;
  number: string;
  due_date: string | null;
  amount: string;
  remainder: string;
  held_amount: string;
  status: string;
};

export type Hold = PeerReference & {
  direction: Direction;
  number: string;
  booked_at: string;
  reason: "dispute" | "payment";
  amount: string;
  invoices: string[];
};

export type UnsavedDocument = PeerReference & {
  kind: string;
  number: string;
  amount: string | null;
  error?: ErrorDetail;
};

export type AttentionItem = PeerReference & { kind: string; amount: string | null; message: string };

export type ClearedAmounts = { receivable: string; payable: string };
export type Cleared = { items: (ClearedAmounts & { start: string })[]; total: ClearedAmounts };

export type Invitation = {
  id: string;
  invitation: string | null;
  state: string;
  label: string | null;
  account_code: string | null;
  granted_limit: string;
  accepted_limit: string;
  expires_at: string;
};

export type InvitationPreview = {
  peer_key: string;
  peer_name: string;
  currency: string;
  granted_limit: string;
  accepted_limit: string;
  replaces_terms: boolean;
};

export type AccountResult = {
  account_code: string;
  name: string | null;
  result: string;
  invitation: string | null;
  message: string | null;
};

export type ImportedItem = {
  row: number | null;
  kind: string;
  number: string;
  amount: string;
  counterparty: string;
  peer_name: string | null;
  issue_date: string | null;
  due_date: string | null;
  state: "new" | "already_saved" | "saved" | "queued" | "refused";
  error?: ErrorDetail;
};

export type ImportReport = {
  items: ImportedItem[];
  skipped: { row: number | null; number: string; reason: string }[];
};

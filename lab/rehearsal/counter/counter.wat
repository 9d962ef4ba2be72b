;; A CosmWasm contract that counts its calls. It ignores its messages, and answers a call or a
;; query with the count: ten digits in quotes, such as "0000000007", which is also how it is stored.
;;
;; The VM and a contract pass each other regions: an offset, a capacity and a length, of four bytes each.
(module
  (import "env" "db_read" (func $db_read (param i32) (result i32)))
  (import "env" "db_write" (func $db_write (param i32 i32)))
  (memory (export "memory") 1)

  (global $count i32 (i32.const 4)) ;; the VM takes no region at 0
  (data (i32.const 4) "\"0000000000\"")
  (global $key i32 (i32.const 16))
  (data (i32.const 16) "count")
  (global $alphabet i32 (i32.const 32))
  (data (i32.const 32) "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/")
  ;; Each reply has room for the count in base64.
  (global $to_query i32 (i32.const 96))
  (data (i32.const 96) "{\"ok\":\"................\"}")
  (global $to_call i32 (i32.const 128))
  (data (i32.const 128) "{\"ok\":{\"data\":\"................\",\"messages\":[],\"attributes\":[],\"events\":[]}}")
  ;; Nothing is ever freed, since every call gets a fresh memory.
  (global $unused (mut i32) (i32.const 256))

  (func (export "interface_version_8"))

  (func (export "instantiate") (param i32 i32 i32) (result i32)
    (call $save))

  (func (export "execute") (param i32 i32 i32) (result i32)
    (call $load)
    (call $increment (i32.add (global.get $count) (i32.const 10)))
    (call $save))

  (func (export "query") (param i32 i32) (result i32)
    (call $load)
    (call $encode (i32.add (global.get $to_query) (i32.const 7)))
    (call $region (global.get $to_query) (i32.const 25) (i32.const 25)))

  (func (export "allocate") (param $size i32) (result i32)
    (call $region (call $reserve (local.get $size)) (local.get $size) (i32.const 0)))

  (func (export "deallocate") (param i32))

  (func $load (local $stored i32)
    (local.set $stored (i32.load (call $db_read (call $key_region))))
    (i64.store (global.get $count) (i64.load (local.get $stored)))
    (i32.store offset=8 (global.get $count) (i32.load offset=8 (local.get $stored))))

  ;; save returns the reply to a call.
  (func $save (result i32)
    (call $db_write (call $key_region) (call $region (global.get $count) (i32.const 12) (i32.const 12)))
    (call $encode (i32.add (global.get $to_call) (i32.const 15)))
    (call $region (global.get $to_call) (i32.const 76) (i32.const 76)))

  (func $increment (param $digit i32)
    (if (i32.eq (i32.load8_u (local.get $digit)) (i32.const 0x39)) ;; a nine carries
      (then
        (i32.store8 (local.get $digit) (i32.const 0x30))
        (call $increment (i32.sub (local.get $digit) (i32.const 1))))
      (else
        (i32.store8 (local.get $digit) (i32.add (i32.load8_u (local.get $digit)) (i32.const 1))))))

  ;; encode writes the count in base64: each letter stands for the next six bits.
  (func $encode (param $to i32) (local $bit i32) (local $from i32) (local $pair i32)
    (loop $letters
      (local.set $from (i32.add (global.get $count) (i32.shr_u (local.get $bit) (i32.const 3))))
      (local.set $pair (i32.or (i32.shl (i32.load8_u (local.get $from)) (i32.const 8)) (i32.load8_u offset=1 (local.get $from))))
      (i32.store8 (local.get $to)
        (i32.load8_u (i32.add (global.get $alphabet)
          (i32.and (i32.const 63) (i32.shr_u (local.get $pair) (i32.sub (i32.const 10) (i32.and (local.get $bit) (i32.const 7))))))))
      (local.set $to (i32.add (local.get $to) (i32.const 1)))
      (br_if $letters (i32.lt_u (local.tee $bit (i32.add (local.get $bit) (i32.const 6))) (i32.const 96)))))

  (func $key_region (result i32)
    (call $region (global.get $key) (i32.const 5) (i32.const 5)))

  (func $region (param $offset i32) (param $capacity i32) (param $length i32) (result i32) (local $at i32)
    (local.set $at (call $reserve (i32.const 12)))
    (i32.store (local.get $at) (local.get $offset))
    (i32.store offset=4 (local.get $at) (local.get $capacity))
    (i32.store offset=8 (local.get $at) (local.get $length))
    (local.get $at))

  ;; reserve keeps what follows aligned to four bytes.
  (func $reserve (param $size i32) (result i32)
    (global.get $unused)
    (global.set $unused (i32.and (i32.add (i32.add (global.get $unused) (local.get $size)) (i32.const 3)) (i32.const -4)))))
